#pragma once

// The sums of each directory, and the rows of the projects. The seal plans most of that beside its own checks.

#include "backup/run/part.h"

namespace sheaf {

BackupRows fetchingTops();

void addProjectTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
