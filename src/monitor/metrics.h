#pragma once

#include <prometheus/metric_family.h>

#include <set>

#include "repository/repository.h"

namespace sheaf {

// The repository's metrics as of now (docs/operations.md). `expected` are the sources that should have snapshots.
// What cannot be reached, by `open` too, shows in sheaf_up, and goes to `warn`.
std::vector<prometheus::MetricFamily> collectMetrics(const std::function<RepositoryAccess()>& open,
                                                     const std::set<std::string>& expected,
                                                     const std::function<void(std::string_view)>& warn);

}  // namespace sheaf
