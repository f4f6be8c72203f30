#pragma once

// An owner may have removed or rewritten secrets before opening their directory to others. So a night that leaves older
// entries pending also leaves the older, narrower rights to the directories above them, and lists those.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A row in the table of stages.
bool mayShowOlderEntries(Planner& run);
void planKeepingOlderRights(Planner& run);
void addOlderRightsTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
