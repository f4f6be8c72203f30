#pragma once

#include "backup/run/planner.h"

namespace sheaf {

std::span<const StageRow<Planner>> backupStages();

}  // namespace sheaf
