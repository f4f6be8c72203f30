#pragma once

#include <algorithm>

#include "base/fiber.h"

namespace sheaf {

// Holds the fibers that share it to a rate: requests or bytes a second.
class Pacer {
 public:
  // 0 is no cap. It also holds for those who are waiting.
  void setRate(double per_second) {
    if (per_second == rate_) return;
    settle();
    rate_ = per_second;
    changed_.notifyAll();
  }

  // Waits until the rate has paid for `amount`, and for all that was taken before.
  void take(double amount = 1) {
    if (rate_ <= 0) return;
    settle();
    const double due = taken_ += amount;
    while (rate_ > 0 && paid_ < due) {
      const std::chrono::duration<double> wait(std::min((due - paid_) / rate_, kLongestWaitSeconds));
      changed_.waitFor(std::chrono::ceil<Duration>(wait));
      settle();
    }
  }

 private:
  // How much idle time may be made up for. It hides late timers, and is all that can burst.
  static constexpr double kBurstSeconds = 0.05;
  static constexpr double kLongestWaitSeconds = 3600;

  void settle() {
    const Instant instant = now();
    paid_ =
        rate_ > 0 ? std::min(paid_ + toSeconds(instant - settled_) * rate_, taken_ + kBurstSeconds * rate_) : taken_;
    settled_ = instant;
  }

  double rate_ = 0;
  double taken_ = 0;
  double paid_ = 0;
  Instant settled_;
  Signal changed_;
};

}  // namespace sheaf
