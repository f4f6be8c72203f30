#pragma once

#include "engine/program.h"

namespace sheaf {

// Holds the work of one process, outside any run, to these caps and to its servers' windows. Never ends.
void holdToLimits(Throttle& throttle, const Limits& limits);

}  // namespace sheaf
