#pragma once

// With a list of changes: the walk starts from each of its paths (docs/change-lists.md).

#include "backup/run/part.h"

namespace sheaf {

BackupRows followingList(const FollowUps& follow_ups);

void addListTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
