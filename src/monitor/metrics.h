#pragma once

#include <set>

#include "monitor/gauge.h"
#include "repository/repository.h"

namespace sheaf {

// The sources that should have snapshots, by name. Each has its location too, if a source of any name there will do.
using ExpectedSources = std::map<std::string, std::string>;

// The repository's metrics as of now (docs/operations.md).
// What cannot be reached, by `open` too, shows in sheaf_up, and goes to `warn`.
std::vector<Gauge> collectMetrics(const std::function<RepositoryAccess()>& open, const ExpectedSources& expected,
                                  const std::function<void(std::string_view)>& warn);

}  // namespace sheaf
