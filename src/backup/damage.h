#pragma once

// Files whose stored contents `sheaf check` found damaged. A rescan meets them anyway; a run from the
// log has to go to them.

#include "backup/walk/plan.h"

namespace sheaf {

void planStoreAgain(Planner& run);
void addDamageTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
