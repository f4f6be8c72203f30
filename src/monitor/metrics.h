#pragma once

#include <prometheus/metric_family.h>

#include "repository/repository.h"

namespace sheaf {

// The repository's metrics as of now (docs/operations.md). What cannot be reached shows in
// sheaf_up, and goes to `warn`.
std::vector<prometheus::MetricFamily> collectMetrics(const RepositoryAccess& access,
                                                     const std::function<void(std::string_view)>& warn);

}  // namespace sheaf
