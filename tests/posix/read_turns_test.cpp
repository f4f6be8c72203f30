#include "posix/read_turns.h"

#include <gtest/gtest.h>

#include <future>
#include <optional>

namespace sheaf::posix {
namespace {

TEST(ReadTurns, LateReadsWaitForTheOldestButQuickOnesAndSecondReadingsDoNot) {
  for (int late = 0; late < 4; ++late) ReadTurn().await(14s);
  std::optional<ReadTurn> first(std::in_place);
  ReadTurn second;
  first->await(14s);
  second.await(14s);
  auto third = std::async(std::launch::async, [] { ReadTurn().await(14s); });
  ReadTurn().await(1ms);
  {
    const ReadTurn::Ahead ahead;
    ReadTurn().await(14s);
  }
  EXPECT_EQ(third.wait_for(50ms), std::future_status::timeout);
  first.reset();
  EXPECT_EQ(third.wait_for(20s), std::future_status::ready);
}

}  // namespace
}  // namespace sheaf::posix
