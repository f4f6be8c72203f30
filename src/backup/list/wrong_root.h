#pragma once

// A path that neither the source nor the catalog has counts as come and gone. So would all the paths of a list that
// starts them at another directory than the source's root.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// Once tonight's list has been followed. If it looks like such a one, every entry is checked.
bool needsCheckOfRoot(Planner& run);
void planCheckingRoot(Planner& run);
void endCheckingRoot(Planner& run);
void addWrongRootTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
