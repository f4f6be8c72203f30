#pragma once

#include <future>
#include <mutex>

#include "posix/node.h"

namespace sheaf::posix {

// Whether a mount's server answers. A call on a mount that hangs cannot be given up, so a thread of its own asks first.
// Any thread may use it.
class Pulse {
 public:
  // `node` is any object on the mount. It blocks, and refuses with ETIMEDOUT for as long as the server stays silent.
  void require(const Node& node);

 private:
  std::mutex mutex_;
  std::chrono::steady_clock::time_point asked_;
  std::shared_future<void> answer_;
};

}  // namespace sheaf::posix
