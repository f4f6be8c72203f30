#pragma once

// A directory with more names than one task of the sweep can compare, in a sweep beside the night (beside.h). The
// catalog has its names in one order and a listing in another. So tasks write the hashes of both into kSweptNames,
// where they meet in buckets by their names, and the stage that strikes the findings compares those. The names that
// records mention join them there, so each row of any table is read once.

#include "backup/rolling/review.h"
#include "backup/run/planner.h"
#include "engine/task_kinds.h"

namespace sheaf {

void spawnHashingNames(Walk& walk, ObjectId directory, Step& step);
// Of the directories that have hashes: the names that this night has taken from the logs, and those that the next will.
void planHashingLoggedNames(Planner& run);
// They put a Finding into kFindingsTable for each directory with a name that differs and that no record mentions.
void planStrikingNames(Planner& run);
void addLargeDirectoryTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
