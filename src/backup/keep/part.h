#pragma once

// Dropping what has lost its name, and keeping what may only be hidden.

#include "backup/run/part.h"

namespace sheaf {

// After a walk over an older catalog.
BackupRows mending(const FollowUps& follow_ups);
BackupRows keepingLastCopies();

void addKeepTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
