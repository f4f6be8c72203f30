#include "engine/deadline.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(Deadline, CountsTheTimeInWhichNoJobWorkedIfTheMachinesClockIsPlausible) {
  Deadline deadline{Deadline::Window{{1000}, {2000}, /*winds_down=*/true}};
  EXPECT_EQ(deadline.idleTime({1100}, {900}), 0s);
  EXPECT_EQ(deadline.idleTime({1100}, {9000}), 0s);
  EXPECT_EQ(deadline.windDown({1200}, 0), WindDown::kNone);
  deadline.hasten(deadline.idleTime({1100}, {1810}));
  EXPECT_EQ(deadline.windDown({1200}, 0), WindDown::kBegun);
  EXPECT_EQ(deadline.windDown({1280}, 0), WindDown::kAtOnce);
}

TEST(Deadline, LeavesTimeToListWhatIsPendingAndAThirdOfTheNightToWork) {
  const Deadline deadline{Deadline::Window{{1000}, {1060}, /*winds_down=*/true}};
  EXPECT_EQ(deadline.windDown({1036}, 0, 15'000), WindDown::kNone);
  EXPECT_EQ(deadline.windDown({1036}, 0, 500'000), WindDown::kAtOnce);
  EXPECT_EQ(deadline.windDown({1019}, 0, 500'000'000), WindDown::kNone);
}

TEST(Deadline, PushesHarderAsItsWindowPasses) {
  const Deadline deadline{Deadline::Window{{1000}, {2000}}};
  EXPECT_EQ(deadline.paceAt({1100}), Pace::kUsual);
  EXPECT_EQ(deadline.paceAt({1250}), Pace::kBrisk);
  EXPECT_EQ(deadline.paceAt({1700}), Pace::kHard);
  EXPECT_EQ(deadline.paceAt({1850}), Pace::kGreedy);
  EXPECT_EQ(Deadline().paceAt({1850}), Pace::kUsual);
}

TEST(Deadline, PushesHarderStepByStepWhileTheRunIsExpectedToBeLate) {
  Deadline deadline{Deadline::Window{{1000}, {2000}}};
  EXPECT_EQ(deadline.hurryIfLate({1010}, 500s), 0s);
  EXPECT_EQ(deadline.paceAt({1010}), Pace::kUsual);
  EXPECT_GT(deadline.hurryIfLate({1010}, 900s), 0s);
  EXPECT_EQ(deadline.paceAt({1010}), Pace::kBrisk);
  deadline.hurryIfLate({1060}, 800s);
  deadline.hurryIfLate({1110}, 750s);
  EXPECT_EQ(deadline.paceAt({1110}), Pace::kHard);
  deadline.hurryIfLate({1160}, 900s);
  EXPECT_EQ(deadline.paceAt({1160}), Pace::kGreedy);
}

}  // namespace
}  // namespace sheaf
