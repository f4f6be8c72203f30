#pragma once

// Where a run cannot tell which path a directory had, or whether its tag counts, it saves too much rather than too
// little. Once all names are settled, it lists each such directory that holds what the snapshot's own paths and tags
// would leave out.

#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// The rules may have let in too many of the directory's entries.
void doubtEntries(ObjectId directory, Step& step);
// It may get another path than the one by which all below it was judged.
void doubtPath(const Walk& walk, ObjectId directory, Step& step);

// By the catalog and the stored bytes alone.
bool hasStoredCacheTag(Walk& walk, ObjectId directory);

void planListingUnexcluded(Planner& run);
void addUnsureRuleTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
