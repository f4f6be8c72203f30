#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace sheaf {

// The least of the last few delays: what is no mere hiccup.
class LastingDelay {
 public:
  void note(Duration delay) { delays_.at(noted_++ % delays_.size()) = delay; }
  Duration value() const { return std::ranges::min(delays_); }

 private:
  std::array<Duration, 3> delays_{};
  size_t noted_ = 0;
};

}  // namespace sheaf
