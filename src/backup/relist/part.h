#pragma once

// Without a log: passes that list again what has changed, and the search for an instant (docs/walk.md).

#include "backup/run/part.h"

namespace sheaf {

BackupRows relisting(const FollowUps& follow_ups);

void addRelistTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
