#pragma once

#include "cli/output/output.h"
#include "engine/costs.h"

namespace sheaf {

// The `stages` of a summary.
Json stagesJson(const Costs& costs);

}  // namespace sheaf
