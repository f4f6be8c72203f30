#include "engine/window_split.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace sheaf {
namespace {

// So that a background task that has begun also ends.
constexpr double kLeastPart = 1.0 / 64;
// A stage that is held back is to use a little more than the window, so that noise leaves background tasks nothing.
constexpr double kAim = 1.1;
// Quicker steps would fill the window's dips.
constexpr double kGain = 0.1;
constexpr double kMostGrowth = 1.15;
constexpr double kMostWindowsForAWalker = 2;
// Reports and ticks are not in step, so a tick may bring two reports of a walker, or none.
constexpr double kMemory = 0.8;
constexpr Duration kHoldMemory = 2s;

}  // namespace

void WindowSplit::hearOfStage(const Delays& delays, double weight) {
  stage_us_ += weight * static_cast<double>(delays.busy_us);
  is_held_back_ |= delays.held_back > 0;
  if (delays.held_back > 0) held_back_at_ = now();
}

void WindowSplit::tick(const WindowShare& window, Duration time, size_t stage_walkers, bool has_background_tasks) {
  const double seconds = std::max(toSeconds(now() - std::exchange(ticked_at_, now())), 1e-3);
  // By Little's law.
  const double in_flight = std::exchange(stage_us_, 0) / 1e6 / seconds;
  in_flight_ = kMemory * in_flight_ + (1 - kMemory) * in_flight;
  // What is heard now was about two ticks ago.
  allowed_ = kMemory * allowed_ + (1 - kMemory) * window.partAt(time - 2 * kWindowTick);
  const double used = in_flight_ / std::max(allowed_ * static_cast<double>(window.requests) / WindowShare::kUnit, 1.0);
  background_tasks_part_ = std::max(1 - used, kLeastPart);
  // The stage's requests may come in bursts, or from few of its walkers. By itself it would get a larger window until
  // they filled the server, but background tasks keep that full.
  const bool is_held_back = std::exchange(is_held_back_, false);
  if (in_flight > 0 || stage_walkers == 0)
    stage_part_ *=
        is_held_back ? std::min(std::pow(kAim / std::max(used, kLeastPart), kGain), kMostGrowth) : 1 / kMostGrowth;
  has_background_tasks_ = has_background_tasks;
  const double most = kMostWindowsForAWalker * static_cast<double>(std::max<size_t>(stage_walkers, 1));
  stage_part_ = std::clamp(stage_part_, 1.0, has_background_tasks ? most : 1.0);
}

bool WindowSplit::sparesStage() const { return has_background_tasks_ && now() - kHoldMemory > held_back_at_; }

WindowShare WindowSplit::scaled(WindowShare share, double part) {
  for (uint64_t* requests : {&share.requests, &share.newcomers})
    *requests = static_cast<uint64_t>(static_cast<double>(*requests) * part);
  // However short a turn is, it lets a whole piece go.
  const uint64_t rarer = std::bit_floor(static_cast<uint64_t>(std::max(1 / part, 1.0)));
  share.ring_us = std::min<uint64_t>(share.ring_us * rarer, kLongestRing / 1us);
  share.piece = std::max<uint64_t>(share.piece / rarer, 1);
  return share;
}

}  // namespace sheaf
