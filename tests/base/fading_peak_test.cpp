#include "base/fading_peak.h"

#include <gtest/gtest.h>

#include "base/driver.h"

namespace sheaf {
namespace {

TEST(FadingPeak, HalvesWithEachHalfLifeUntilSomethingLongerIsNoted) {
  runFibers(*makeVirtualDriver(1), [] {
    FadingPeak peak(10s);
    EXPECT_EQ(peak.value(), 0s);
    peak.note(8s);
    sleepFor(10s);
    peak.note(1s);
    EXPECT_NEAR(toSeconds(peak.value()), 4, 0.001);
    sleepFor(10s);
    EXPECT_NEAR(toSeconds(peak.value()), 2, 0.001);
    peak.note(3s);
    EXPECT_NEAR(toSeconds(peak.value()), 3, 0.001);
  });
}

}  // namespace
}  // namespace sheaf
