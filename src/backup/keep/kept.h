#pragma once

// On a night that is not proved, a directory of the last snapshot that no listing showed may only have been hiding. It
// is put back as it was, less what has been seen elsewhere, and listed. After a few such nights it counts as removed,
// or a site that is never proved would never lose a tree.
//
// A look of several nights (backup/night/look.h) counts as one night. It has no passes, so it keeps files too. So
// does a rescan that has lost its log.

#include "backup/walk/plan.h"

namespace sheaf {

constexpr uint32_t kMostKeptNights = 3;

// For what the last snapshot has and the run has dropped. A file gets that snapshot's chunks, a directory no entries.
void putBackFile(ObjectId id, const ObjectRecord& record, const Place& place, Step& step);
void putBackDirectory(ObjectId id, ObjectRecord record, const Place& place, Step& step);

// A row in the table of stages.
bool mayKeepSubtrees(Planner& run);
void planKeeping(Planner& run);

void addKeepingTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
