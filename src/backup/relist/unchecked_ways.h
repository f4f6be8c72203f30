#pragma once

// A rescan by id reads a file wherever it is, and may end before it has come to the directories above it. If the log
// cannot vouch for those either, a changed file keeps its rights only if the source still shows its saved way.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

bool leftWaysUnchecked(Planner& run);
void planCheckingReadById(Planner& run);
void addUncheckedWayTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
