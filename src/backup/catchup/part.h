#pragma once

// With a log: the catch-up (docs/churn.md).

#include "backup/run/part.h"

namespace sheaf {

// The opens and closes in the records that the run will not apply.
BackupRows countingSkippedWriters();
// Merges a first walk's catalog, with or without a log.
BackupRows flattening();
// Reads the logs up to the cuts, and takes what they name.
BackupRows refreshing(const FollowUps& follow_ups);
BackupRows readingLateRecords();
// Follows what has moved meanwhile, and gives each object its places.
BackupRows settling(const FollowUps& follow_ups);
BackupRows countingCopiedWriters();

void addCatchUpTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
