#pragma once

#include "monitor/gauge.h"
#include "monitor/standing.h"

namespace sheaf {

// The repository's metrics as of now (docs/operations.md).
// What cannot be reached, by `open` too, shows in sheaf_up, and goes to `warn`.
std::vector<Gauge> collectMetrics(const std::function<RepositoryAccess()>& open, const ExpectedSources& expected,
                                  const std::function<void(std::string_view)>& warn);

}  // namespace sheaf
