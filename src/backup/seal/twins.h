#pragma once

// Walkers write the twins of a catalog's new segments side by side, unless those are few. Publishing writes whatever
// twins are still missing, so these tasks only save time.

#include "backup/run/planner.h"
#include "engine/task_kinds.h"

namespace sheaf {

void planTwins(Planner& run);
void addTwinTasks(TaskKinds& kinds, BackupContext& context);

}  // namespace sheaf
