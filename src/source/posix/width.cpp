#include "source/posix/width.h"

#include <algorithm>
#include <numbers>

namespace sheaf::posix {
namespace {

// For each unit of the width. The first of them began under the last decision, and do not count.
constexpr size_t kCallsPerDecision = 4;
// After a step back, so that a busy server is seldom tried.
constexpr int kRestingDecisions = 16;

}  // namespace

void Width::awaitRoom() {
  const Budget::Lease turn = turn_.take();
  if (in_flight_ >= width_) ++waits_;
  freed_.await([this] { return in_flight_ < width_; });
  ++in_flight_;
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
  for (Duration& narrower : narrower_means_) narrower = std::min(narrower, mean);
  if (!narrower_means_.empty() && mean > std::numbers::sqrt2 * narrower_means_.back()) {
    narrower_means_.pop_back();
    width_ /= 2;
    decisions_to_rest_ = kRestingDecisions;
  } else if (decisions_to_rest_ > 0) {
    --decisions_to_rest_;
  } else if (4 * waits_ > calls_ && width_ < kMost) {
    narrower_means_.push_back(mean);
    width_ *= 2;
  }
}

}  // namespace sheaf::posix
