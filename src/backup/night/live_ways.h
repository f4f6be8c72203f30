#pragma once

// A mount or subvolume that a view lacks is read live, and yet saved below the view's directories. If one of those lets
// in fewer by now, or has gone with the mount, private files may have been written there since. It is then closed.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A row in the table of stages.
bool readsBesideView(Planner& run);
void planCheckingLiveWays(Planner& run);
void addLiveWayTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
