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

}  // namespace
}  // namespace sheaf
