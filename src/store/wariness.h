#pragma once

// One part without an answer costs a bundle. On a link that keeps breaking, no large one would ever be stored. So every
// writer of bundles turns to small objects for a while, which the store can write again by itself.

#include "base/fiber.h"

namespace sheaf {

class Wariness {
 public:
  void noteStored() { lost_in_a_row_ = 0; }
  void noteLost() {
    if (++lost_in_a_row_ >= kLossesToBeWary) wary_until_ = now() + kWaryFor;
  }
  bool isWary() const { return now() < wary_until_; }

 private:
  static constexpr size_t kLossesToBeWary = 2;
  static constexpr Duration kWaryFor = 1min;

  size_t lost_in_a_row_ = 0;
  Instant wary_until_;
};

}  // namespace sheaf
