#include "source/posix/width.h"

#include <gtest/gtest.h>

#include "base/driver.h"

namespace sheaf::posix {
namespace {

// The mean number of calls at a server with so many slots, from a process that always has more to ask.
double callsAt(size_t slots, Duration distance) {
  double mean = 0;
  runFibers(*makeVirtualDriver(1), [&] {
    Width width;
    Budget server(slots);
    Duration at_server{};
    const Instant start = now();
    parallelFor(20'000, 2 * Width::kMost, [&](size_t) {
      const auto room = width.enter();
      const Instant began = now();
      sleepFor(distance);
      const Budget::Lease slot = server.take();
      sleepFor(100us + randomNumber() % 200 * 1us);
      width.noteCall(now() - began);
      at_server += now() - began;
    });
    mean = toSeconds(at_server) / toSeconds(now() - start);
  });
  return mean;
}

TEST(Width, GrowsForADistantServer) { EXPECT_GT(callsAt(32, 3ms), 0.9 * Width::kMost); }

TEST(Width, HardlyGrowsAtABusyOne) { EXPECT_LT(callsAt(8, 100us), 1.2 * Width::kLeast); }

TEST(Width, StopsWhereTheServerIsFull) { EXPECT_NEAR(callsAt(4, 3ms), 2 * Width::kLeast, 0.5 * Width::kLeast); }

}  // namespace
}  // namespace sheaf::posix
