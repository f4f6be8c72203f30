#pragma once

// Which directories are projects: the outermost ones that a pattern selects.

#include "exclude/exclude.h"

namespace sheaf {

// With none given, each directory in the root is one.
std::vector<Bytes> projectPatterns(const std::vector<Bytes>& given);
// The patterns select what such rules would exclude. Nothing lies below a state that is empty.
// Throws Error(kUsage) for one that could select at any depth, since finding those would take the whole catalog.
ExcludeRules projectRules(const std::vector<Bytes>& given);

}  // namespace sheaf
