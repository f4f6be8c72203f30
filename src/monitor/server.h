#pragma once

#include <functional>

#include "base/network.h"

namespace sheaf {

// Answers each HTTP request for /metrics with a fresh `page`, until it is cancelled.
// What `page` throws is answered with status 500, and goes to `warn`.
void serveMetrics(Listener& listener, const std::function<std::string()>& page,
                  const std::function<void(std::string_view)>& warn);

}  // namespace sheaf
