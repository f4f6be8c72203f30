#pragma once

// A snapshot's time is the earliest that can be proved: it has all that was so at that time.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A row in the table of stages. A view of unknown age is dated by its newest ctime, at which the tree was so.
bool readsViewOfUnknownAge(Planner& run);
void planDatingView(Planner& run);
void endDatingView(Planner& run);
void addDatingTasks(TaskKinds& kinds, Walk& walk);

// SnapshotInfo::contents_time, unless the run goes on with an earlier night's rescan.
std::optional<Time> timeOfContents(const BackupParameters& parameters, const BackupState& state);

}  // namespace sheaf
