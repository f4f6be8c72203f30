#include "backup/rolling/rolling.h"

#include "backup/fixture.h"

namespace sheaf {
namespace {

constexpr int64_t kHour = 3600;
constexpr Duration kWeek = 168h;

// Such is the state from which a summary is printed if the run has published, and its record was not seen closed.
TEST(Rota, AStateThatWasRebuiltFromItsSnapshotKnowsOfNoLook) {
  for (const BackupMode mode : {BackupMode::kLog, BackupMode::kList}) {
    EXPECT_EQ(rotaAfter(BackupState{.mode = mode}).oldestReview(), std::nullopt);
  }
}

TEST(Rota, NoLookGrowsOlderThanThePeriod) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Time now{1000 * kHour};
    Rota rota = Rota::allAt(now);
    for (int night = 0; night < 40; ++night) {
      now.seconds += (20 + random() % 9) * kHour;
      const Arc arc = rota.due(kWeek, now);
      EXPECT_LT(arc.length, kCircle / 4);
      rota.advance(arc, now);
      EXPECT_LE(now.seconds + 28 * kHour - rota.oldestReview()->seconds, 168 * kHour) << seed << ", night " << night;
    }
  }
}

TEST(Rota, AShareIsBoundedAtBothEnds) {
  const Rota rota = Rota::allAt({kHour});
  EXPECT_EQ(rota.due(kWeek, {kHour + 60}).length, 0);
  EXPECT_EQ(rota.due(kWeek, {1000 * kHour}).length, rota.due(kWeek, {73 * kHour}).length);
  EXPECT_EQ(rota.due(24h, {24 * kHour}).length, kCircle);
  EXPECT_EQ(rota.due(0s, {1000 * kHour}).length, 0);
  EXPECT_GT(rota.due(kWeek, {0}).length, 0);
}

// Does it behind the back of the logs.
void unlogged(MemoryFilesystem& filesystem, const std::function<void()>& change) {
  const std::vector<MemoryFilesystem::Log> logs = filesystem.logs;
  change();
  filesystem.logs = logs;
}

TEST(Rolling, FindsAndCountsWhatTheLogLeftOutWithinThePeriod) {
  onSite(1, {.page_entries = 16}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = 168 * kHour;
    std::vector<ObjectId> files;
    files.reserve(60);
    for (int i = 0; i < 60; ++i)
      files.push_back(filesystem.at({makeFiles(filesystem, {kRoot, std::to_string(i)}, 3), "1"}));
    const uint64_t whole = backUp(site).operations;
    unlogged(filesystem, [&] {
      for (size_t i = 0; i < files.size(); ++i) i % 2 == 0 ? filesystem.write(files[i]) : filesystem.chgrp(files[i]);
    });
    uint64_t missed = 0;
    MemorySite::Night night;
    for (int day = 0; day < 6; ++day) {
      sleepFor(24h);
      // A new name each day does not let a directory dodge its turn.
      for (const auto& [name, id] : std::map(filesystem.find(kRoot)->children))
        filesystem.rename({kRoot, name}, {kRoot, name + "x"});
      night = site.backUp();
      EXPECT_EQ(night.info.mode, BackupMode::kLog);
      EXPECT_LT(night.operations, 2 * whole);
      EXPECT_LT(counter(night.counters, kMissedChangesCounter), 25);
      missed += site.repository.load(night.info).facts.missed_changes;
    }
    EXPECT_EQ(night.broken, "");
    EXPECT_EQ(missed, files.size());
    EXPECT_EQ(wallClock().seconds - site.repository.load(night.info).facts.oldest_review->seconds, 5 * 24 * kHour);
  });
}

TEST(Rolling, ANameThatTheLogLeftOutIsAGap) {
  onSite(2, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = 30;
    const ObjectId from = makeFiles(filesystem, {kRoot, "from"}, 0);
    makeFiles(filesystem, {from, "tree"}, 5);
    backUp(site);
    unlogged(filesystem, [&] { filesystem.rename({from, "tree"}, {kRoot, "tree"}); });
    sleepFor(1min);
    const auto night = backUp(site);
    EXPECT_EQ(night.info.mode, BackupMode::kRescan);
    EXPECT_EQ(counter(night.counters, "files_read"), 0);
    EXPECT_GT(counter(night.counters, kMissedChangesCounter), 0);
  });
}

TEST(Rolling, TakesNoLoggedChangeForAMiss) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    onSite(seed, {.large_share = 0.1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = 30;
      change(filesystem, kGrowingMix, 80);
      backUp(site);
      ChurnMix mix = kEvenMix;
      mix.hold = 0;
      filesystem.before_call = [&](std::string_view) {
        if (filesystem.random() % 4 == 0) filesystem.change(mix);
      };
      sleepFor(1min);
      const auto night = backUp(site);
      EXPECT_THAT(night.stages, testing::Contains("rolling rescan"));
      EXPECT_EQ(counter(night.counters, kMissedChangesCounter), 0);
    });
  }
}

}  // namespace
}  // namespace sheaf
