#include "runner/outlook.h"

#include <gtest/gtest.h>

#include "base/driver.h"

namespace sheaf {
namespace {

// Goes on at 100 files a second from `from` up to `to`.
void walk(Estimator& estimator, uint64_t from, uint64_t to) {
  for (uint64_t files = from; files <= to; files += 100) {
    if (files > from) sleepFor(1s);
    estimator.observe("walk", {{"files", files}});
  }
}

void expectOutlook(const Estimator& estimator, double permille, double seconds_left) {
  EXPECT_NEAR(estimator.outlook().permille.value(), permille, 2);
  EXPECT_NEAR(static_cast<double>(estimator.outlook().seconds_left.value()), seconds_left, 1);
}

TEST(Estimator, AddsThePartThatFollowedTheMainPhaseLastTime) {
  runFibers(*makeVirtualDriver(1), [] {
    Estimator estimator;
    estimator.expect({"walk", 8000, 0, 40s, 10s});
    walk(estimator, 0, 4000);
    expectOutlook(estimator, 400, 60);
    walk(estimator, 4000, 8000);
    estimator.observe("seal", {{"files", 8000}});
    sleepFor(5s);
    expectOutlook(estimator, 850, 15);
    sleepFor(1min);
    EXPECT_FALSE(estimator.outlook().seconds_left) << "an overdue run promises nothing";
  });
}

TEST(Estimator, TakesTheRateOfAResumedRunFromThisCommandAlone) {
  runFibers(*makeVirtualDriver(1), [] {
    Estimator estimator;
    estimator.expect({"walk", 10000});
    walk(estimator, 7000, 8000);
    expectOutlook(estimator, 800, 20);
  });
}

TEST(Estimator, StartsOverWithTheRun) {
  runFibers(*makeVirtualDriver(1), [] {
    Estimator estimator;
    estimator.expect({"walk", 10000});
    walk(estimator, 0, 9000);
    walk(estimator, 0, 1000);
    expectOutlook(estimator, 100, 90);
  });
}

TEST(Estimator, PromisesNothingOfAFirstRun) {
  runFibers(*makeVirtualDriver(1), [] {
    Estimator estimator;
    estimator.expect({"walk"});
    walk(estimator, 0, 1000);
    EXPECT_FALSE(estimator.outlook().permille);
  });
}

}  // namespace
}  // namespace sheaf
