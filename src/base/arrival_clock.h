#pragma once

#include <algorithm>

#include "base/time.h"

namespace sheaf {

// Tells for how long bytes have lain in a socket. The kernel stamps them by its calendar, and this process may see
// another: one that has just been set, or that a preloaded library shifts.
class ArrivalClock {
 public:
  void noteEmpty(Instant time) { empty_at_ = time; }
  // `seeming` is the present by this process's calendar, less the stamp. The bytes came after the socket was last
  // empty, which bounds the difference between the calendars.
  Duration waitOf(Duration seeming, Instant time) {
    const Duration least = seeming - (time - empty_at_);
    // After a step, no wait is assumed. Too long a one would make a far server seem to answer at once.
    skew_ = least - skew_ > kLeastStep ? seeming : std::clamp(skew_, least, seeming);
    return seeming - skew_;
  }

 private:
  static constexpr Duration kLeastStep = 100ms;

  Instant empty_at_;
  Duration skew_{};
};

}  // namespace sheaf
