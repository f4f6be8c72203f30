#pragma once

// What keeps a thousand processes from finishing off a server that is already slow (journal/sparing-a-slow-store.md).
// Each process decides alone, by what it hears.

#include <algorithm>

#include "base/budget.h"

namespace sheaf {

// Pays for every request that no caller asked for: probes, repeats, and moves to another endpoint.
class RetryBudget {
 public:
  // False if it is spent, or fewer than `reserve` would be left.
  bool take(double reserve = 0) {
    const Instant time = now();
    earn(toSeconds(time - counted_) * kPerSecond);
    counted_ = time;
    if (tokens_ < 1 + reserve) return false;
    --tokens_;
    return true;
  }
  // A request was answered promptly. A repeat that was has shown that the servers had room for it.
  void reward(bool was_paid_for) { earn(was_paid_for ? 1 : kPerPromptAnswer); }

 private:
  static constexpr double kCapacity = 10;
  static constexpr double kPerSecond = 1;
  static constexpr double kPerPromptAnswer = 0.2;

  void earn(double tokens) { tokens_ = std::min(kCapacity, tokens_ + tokens); }

  double tokens_ = kCapacity;
  Instant counted_ = now();
};

// How many requests may be in flight. It halves when the servers are slow or refuse, and grows while they are prompt.
class RequestWindow {
 public:
  // Each takes a thread of the pool that also serves files.
  static constexpr double kLargest = 32;

  // Waits its turn.
  void enter() {
    const Budget::Lease turn = queue_.take();
    changed_.await([this] { return in_flight_ + 1 <= size_; });
    ++in_flight_;
  }
  void leave() {
    --in_flight_;
    changed_.notifyAll();
  }
  void widen() { size_ = std::min(kLargest, size_ + kGrowthPerAnswer); }
  // Requests that were sent before the last halving tell nothing new.
  void narrow(Instant sent) {
    if (sent < narrowed_) return;
    narrowed_ = now();
    size_ = std::max(kSmallest, size_ / 2);
  }

 private:
  static constexpr double kSmallest = 2;
  static constexpr double kGrowthPerAnswer = 0.25;

  double size_ = kLargest;
  double in_flight_ = 0;
  Instant narrowed_;
  Budget queue_{1};
  Signal changed_;
};

}  // namespace sheaf
