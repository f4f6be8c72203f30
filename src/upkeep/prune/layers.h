#pragma once

// Prune's last step keeps the repository's pack table in few layers.

#include "upkeep/prune/state.h"

namespace sheaf::prune {

// Merges the smallest layers, and all if many of their rows are stale. It removes the damaged ones if no pack that is
// in use depends on them, and otherwise returns their damage.
std::optional<std::string> tidyLayers(Repository& repository, const Stage& stage, const State& state,
                                      SegmentCache& scratch);

}  // namespace sheaf::prune
