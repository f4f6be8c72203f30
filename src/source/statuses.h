#pragma once

#include <functional>

#include "source/source.h"

namespace sheaf {

// Gives the present status of an object of a mounted source, or nothing. It blocks, uses no fibers, and owns all that
// it needs, so its thread can be left behind.
using StatusReader = std::function<std::optional<Attributes>(const Handle&)>;

// The mount is first asked by the first call.
StatusReader makeStatusReader(const SourceOptions& options);

}  // namespace sheaf
