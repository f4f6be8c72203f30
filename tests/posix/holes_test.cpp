#include "source/posix/holes.h"

#include <gtest/gtest.h>

namespace sheaf::posix {
namespace {

TEST(Holes, AreBelievedOnlyIfTheDataAccountsForTheBlocks) {
  constexpr uint64_t kHuge = 1024 * kGiB;
  const struct {
    const char* what;
    HoleSurvey survey;
    bool agrees;
  } cases[] = {
      {"all hole", {kHuge, 0, 0, 0}, true},
      {"exact", {kHuge, kMiB, kMiB, 3}, true},
      {"compressed", {kHuge, kMiB, 9 * kMiB, 3}, true},
      {"huge, with a map of its data", {kHuge, kMiB + 96 * kKiB, kMiB, 3}, true},
      {"small, with one spare block", {64 * kMiB, kMiB + 4 * kKiB, kMiB, 3}, false},
      {"dense, and nothing found", {9 * kMiB, 9 * kMiB, 0, 0}, false},
      {"compressed, and nothing found", {9 * kMiB, 4 * kKiB, 0, 0}, false},
      {"huge, and its only block missed", {kHuge, 4 * kKiB, 0, 0}, false},
      {"all hole, with a sector for its inode", {kHuge, 512, 0, 0}, true},
      {"huge, and a stretch missed", {kHuge, 2 * kMiB, kMiB, 1}, false},
      {"huge and dense, and its end missed", {kHuge, kHuge, kHuge - 4 * kKiB, 1}, false},
  };
  for (const auto& each : cases) EXPECT_EQ(blocksAgree(each.survey), each.agrees) << each.what;
}

}  // namespace
}  // namespace sheaf::posix
