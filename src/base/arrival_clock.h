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
    skew_ = std::clamp(skew_, seeming - (time - empty_at_), seeming);
    return seeming - skew_;
  }

 private:
  Instant empty_at_;
  Duration skew_{};
};

}  // namespace sheaf
