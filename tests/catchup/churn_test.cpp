// Seeded churn against the real backup. SHEAF_SEEDS and SHEAF_FIRST_SEED choose the seeds, and
// SHEAF_THREADS shares them out.

#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "catchup/trial.h"

namespace sheaf {
namespace {

constexpr uint64_t kQuickSeeds = 1000;
constexpr uint64_t kMostSeedsSought = 10000;
constexpr size_t kFailuresShown = 8;

uint64_t setting(const char* name, uint64_t otherwise) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::stoull(value) : otherwise;
}

// Returns how many seeds failed.
size_t sweep(Hazards hazards, ChurnRule omitted) {
  const uint64_t first = setting("SHEAF_FIRST_SEED", 0);
  const uint64_t seeds = setting("SHEAF_SEEDS", kQuickSeeds);
  std::atomic<uint64_t> next = first;
  std::mutex mutex;
  Counters tally;
  size_t failures = 0;
  const auto work = [&] {
    for (uint64_t seed = next++; seed < first + seeds; seed = next++) {
      Counters own;
      const std::string broken = runTrial(seed, hazards, omitted, own);
      const std::lock_guard lock(mutex);
      addCounters(tally, own);
      if (!broken.empty() && ++failures <= kFailuresShown) fmt::print("{}\n", broken);
    }
  };
  std::vector<std::thread> threads(setting("SHEAF_THREADS", 2));
  for (std::thread& thread : threads) thread = std::thread(work);
  for (std::thread& thread : threads) thread.join();
  fmt::print("{} of {} seeds fail;", failures, seeds);
  for (const auto& [name, count] : tally) fmt::print(" {} {}", name, count);
  fmt::print("\n");
  return failures;
}

TEST(Churn, KeepsThePromises) { EXPECT_EQ(sweep(Hazards::kNone, ChurnRule::kNone), 0); }

TEST(Churn, KeepsThemAmongHazards) { EXPECT_EQ(sweep(Hazards::kByLot, ChurnRule::kNone), 0); }

TEST(Churn, KeepsThemWithFanotifysLog) { EXPECT_EQ(sweep(Hazards::kFanotify, ChurnRule::kNone), 0); }

TEST(Churn, KeepsThemAfterEarlyCuts) { EXPECT_EQ(sweep(Hazards::kEarlyCuts, ChurnRule::kNone), 0); }

TEST(Churn, KeepsThemWithLustresLogs) { EXPECT_EQ(sweep(Hazards::kLustre, ChurnRule::kNone), 0); }

struct Omission {
  const char* name;
  ChurnRule rule;
  uint64_t seed;  // one that needs the rule; DISABLED_FailsInSomeSeeds finds others
};

class WithoutRule : public testing::TestWithParam<Omission> {};

// A change in the order of the backup's calls deals every seed anew, so this goes on to the next that fails.
TEST_P(WithoutRule, AKnownSeedFails) {
  Counters tally;
  uint64_t seed = GetParam().seed;
  while (runTrial(seed, Hazards::kNone, GetParam().rule, tally).empty()) {
    ASSERT_LT(++seed, GetParam().seed + kMostSeedsSought);
  }
  if (seed != GetParam().seed) fmt::print("{} is now needed by seed {}\n", GetParam().name, seed);
  EXPECT_EQ(runTrial(seed, Hazards::kNone, ChurnRule::kNone, tally), "");
}

// It needs thousands of seeds, so it runs only with --gtest_also_run_disabled_tests.
TEST_P(WithoutRule, DISABLED_FailsInSomeSeeds) { EXPECT_GT(sweep(Hazards::kNone, GetParam().rule), 0); }

INSTANTIATE_TEST_SUITE_P(Churn, WithoutRule,
                         testing::Values(Omission{"TwoCuts", ChurnRule::kTwoCuts, 1215},
                                         Omission{"RecheckOldRows", ChurnRule::kRecheckOldRows, 1004},
                                         Omission{"CarryOver", ChurnRule::kCarryOver, 1854},
                                         Omission{"FollowDepartures", ChurnRule::kFollowDepartures, 3},
                                         Omission{"KeepDeadParents", ChurnRule::kKeepDeadParents, 457},
                                         Omission{"DoubtMovedDirectories", ChurnRule::kDoubtMovedDirectories, 114}),
                         [](const auto& test) { return test.param.name; });

// A cache tag's note on a directory covered up its error.
TEST(Churn, RareSeedOfFanotify) {
  Counters tally;
  EXPECT_EQ(runTrial(97893, Hazards::kFanotify, ChurnRule::kNone, tally), "");
}

// In the first three an object was stored as name~id, and the next night had no record of it. In the fourth a successor
// was left without a name by new cuts. In the fifth a cache tag was closed in a night with no other change. In the
// sixth a directory with inherited entries was listed without its path. In the last an unread directory turned up in a
// new one, and the rules were not applied below it.
TEST(Churn, RareSeedsOfLustre) {
  Counters tally;
  for (const uint64_t seed : {30691, 38433, 42019, 78412, 3018227, 3100427, 991})
    EXPECT_EQ(runTrial(seed, Hazards::kLustre, ChurnRule::kNone, tally), "");
}

}  // namespace
}  // namespace sheaf
