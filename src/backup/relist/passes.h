#pragma once

// The rows of the passes in the table of stages, and their kinds of task.

#include "backup/walk/plan.h"

namespace sheaf {

void planPass(Planner& run);
void endPass(Planner& run);
bool needsAnotherPass(Planner& run);
// The last pass still found something that the walk had missed, which makes the snapshot partial.
bool passesRanOut(Planner& run);
void planGivingUp(Planner& run);

void addRelistTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
