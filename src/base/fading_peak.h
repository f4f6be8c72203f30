#pragma once

#include <algorithm>
#include <cmath>

#include "base/fiber.h"

namespace sheaf {

// The longest of the durations that were noted lately: each counts half as much after every half-life.
class FadingPeak {
 public:
  explicit FadingPeak(Duration half_life) : half_life_(half_life) {}

  void note(Duration duration) {
    peak_ = std::max(duration, value());
    noted_ = now();
  }

  Duration value() const {
    const double halvings = toSeconds(now() - noted_) / toSeconds(half_life_);
    return std::chrono::duration_cast<Duration>(peak_ * std::exp2(-halvings));
  }

 private:
  Duration half_life_;
  Duration peak_{};
  Instant noted_;
};

}  // namespace sheaf
