#include "base/arrival_clock.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

// Otherwise every answer would seem to have come at once, and no window would hold.
TEST(ArrivalClock, FollowsACalendarThatDiffersFromTheKernels) {
  ArrivalClock clock;
  Instant time = Instant() + 1h;
  for (const Duration skew : {Duration(0s), Duration(24h), Duration(-3h), Duration(0s)}) {
    const auto measure = [&](Duration until_arrival, Duration wait) {
      clock.noteEmpty(time);
      time += until_arrival + wait;
      return clock.waitOf(skew + wait, time);
    };
    EXPECT_LE(measure(20ms, 1ms), 1ms);
    measure(50us, 50us);
    for (const Duration wait : {1ms, 5ms, 300ms}) EXPECT_LE(std::chrono::abs(measure(20ms, wait) - wait), 50us);
  }
}

}  // namespace
}  // namespace sheaf
