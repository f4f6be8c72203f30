#pragma once

#include "backup/planner.h"

namespace sheaf {

std::span<const StageRow<Planner>> backupStages();

}  // namespace sheaf
