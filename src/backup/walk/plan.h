#pragma once

// The walk's rows in the table of stages, and its kinds of task.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// After a run has started over. The rows of the walks before lie in many layers, and each lookup would take a fiber for
// every one: with all of a walker's entries under way, more than a process can have.
void mergeReusable(Planner& run);
// A full run or a rescan.
void planWalk(Planner& run);
bool rescansById(const Planner& run);

void addWalkingTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
