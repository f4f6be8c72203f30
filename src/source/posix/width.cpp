#include "source/posix/width.h"

#include <algorithm>
#include <cmath>

namespace sheaf::posix {
namespace {

// For each unit of the width. The first of them began under the last decision, and do not count.
constexpr size_t kCallsPerDecision = 4;
// After a step back, so that a busy server is seldom tried.
constexpr int kRestingDecisions = 16;

}  // namespace

Budget::Lease Width::enter() {
  const size_t share = kMost / width_;
  if (room_.used() + share > kMost) ++waits_;
  return room_.take(share);
}

void Width::noteCall(Duration took) {
  if (++calls_ <= width_) return;
  sum_ += took;
  if (calls_ < kCallsPerDecision * width_) return;
  decide(sum_ / (calls_ - width_));
  calls_ = waits_ = 0;
  sum_ = {};
}

void Width::decide(Duration mean) {
  narrow_mean_ = width_ == kLeast ? mean : std::min(narrow_mean_, mean);
  if (toSeconds(mean) > toSeconds(narrow_mean_) * std::sqrt(width_ / kLeast)) {
    width_ /= 2;
    decisions_to_rest_ = kRestingDecisions;
  } else if (decisions_to_rest_ > 0) {
    --decisions_to_rest_;
  } else if (4 * waits_ > calls_) {
    width_ = std::min(2 * width_, kMost);
  }
}

}  // namespace sheaf::posix
