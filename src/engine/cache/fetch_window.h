#pragma once

#include <algorithm>

#include "base/budget.h"

namespace sheaf {

// How many reads a cache may have at the store: enough to keep it busy, and so few that checkpoints and plans find a
// short queue there. It grows while answers take less than a few times the least that one has lately taken.
class FetchWindow {
 public:
  [[nodiscard]] Budget::Lease enter() { return turns_.take(); }

  // While the caller still has its turn.
  void noteAnswer(Duration delay) {
    if (now() - period_began_ > kPeriod) {
      least_before_ = std::exchange(least_, delay);
      period_began_ = now();
    }
    least_ = std::min(least_, delay);
    if (delay > kAimInLeastDelays * std::min(least_, least_before_) + kUnnoticedDelay) {
      size_ = std::max(kSmallest, size_ - kStep);
    } else if (turns_.used() >= static_cast<size_t>(size_)) {
      size_ = std::min(kLargest, size_ + kStep);
    }
    turns_.resize(static_cast<size_t>(size_));
  }

 private:
  static constexpr double kSmallest = 4;
  static constexpr double kFirst = 8;
  static constexpr double kLargest = 32;
  static constexpr double kStep = 0.5;
  static constexpr int kAimInLeastDelays = 3;
  static constexpr Duration kUnnoticedDelay = 20ms;
  static constexpr Duration kPeriod = 10s;

  double size_ = kFirst;
  Budget turns_{static_cast<size_t>(kFirst)};
  Instant period_began_ = now();
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
};

}  // namespace sheaf
