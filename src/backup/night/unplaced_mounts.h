#pragma once

// A mount or subvolume that has no place in the view was not read. Nothing tells in which project it lay when the view
// was made, so the whole tree is unproved.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

constexpr std::string_view kUnplacedMountsCounter = "unplaced_mounts";

// A row in the table of stages.
bool hasUnplacedMounts(Planner& run);
void planMarkingUnplaced(Planner& run);
void addUnplacedMountTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
