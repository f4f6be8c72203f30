#pragma once

// The one walk. The rows of other parts plan its tasks.

#include "backup/run/part.h"

namespace sheaf {

// The tables that the walk's tasks may use, for each row that spawns such tasks.
std::vector<TableId> walkReads();
std::vector<TableId> walkWrites();

void addWalkTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
