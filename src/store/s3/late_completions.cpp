#include "store/s3/late_completions.h"

#include <algorithm>

#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 2s;
constexpr Duration kLeastPatience = 1500ms;
constexpr Duration kMostPatience = 30min;
constexpr Duration kLeastTaken = 500ms;
constexpr int kGrowth = 4;
constexpr int kLargestFactor = kMostPatience / kLeastTaken;
constexpr size_t kMostGivenUp = 8;

}  // namespace

bool LateCompletions::await(Duration took, const std::function<bool()>& has_come) {
  const auto patience = [&] { return std::min(kLeastPatience + factor_ * std::max(took, kLeastTaken), kMostPatience); };
  Duration waited{};
  for (Duration pause = kFirstPause; !has_come(); pause = std::min(2 * pause, kLongestPause)) {
    if (waited >= patience() && !learn()) return false;
    sleepFor(pause);
    waited += pause;
  }
  return true;
}

void LateCompletions::giveUp(const std::string& key) {
  if (given_up_.size() < kMostGivenUp) return given_up_.push_back({key, factor_});
  given_up_[randomNumber() % kMostGivenUp] = {key, factor_};
}

// Those that were given up together are one lesson.
bool LateCompletions::learn() {
  const int before = factor_;
  for (const GivenUp& earlier : std::vector(given_up_)) {
    if (earlier.factor != factor_ || !exists_(earlier.key)) continue;
    factor_ = std::max(factor_, std::min(std::max(earlier.factor, 1) * kGrowth, kLargestFactor));
    given_up_.clear();
  }
  return factor_ > before;
}

}  // namespace sheaf
