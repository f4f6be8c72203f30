#include "backup/rolling/rolling.h"

#include <numeric>

#include "backup/night.h"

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

std::vector<ObjectId> evenCuts(const std::vector<uint64_t>& ids, size_t parts) {
  std::vector<ObjectId> cuts;
  for (size_t part = 1; part < parts; ++part) cuts.push_back({1, ids[ids.size() * part / parts]});
  return cuts;
}

Rota evenRota(Time time) {
  Rota rota = Rota::allAt(time);
  std::vector<uint64_t> ids(kStretches);
  std::iota(ids.begin(), ids.end(), 1);
  rota.recut(evenCuts(ids, kStretches));
  return rota;
}

// Each day a twentieth of the ids is born at one of four servers, and a run of as many dies.
TEST(Rota, NoLookGrowsOlderThanThePeriodWhileIdsComeAndGo) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    Time now{1000 * kHour};
    Rota rota = Rota::allAt(now);
    std::map<uint64_t, Time> looks;
    uint64_t serial = 0;
    while (looks.size() < 4000) looks[(random() % 4) << 32 | ++serial] = now;
    for (int night = 0; night < 40; ++night) {
      now.seconds += (20 + random() % 9) * kHour;
      const auto dead = std::next(looks.begin(), random() % 3800);
      looks.erase(dead, std::next(dead, 200));
      for (const uint64_t server = random() % 4; looks.size() < 4000;) looks[server << 32 | ++serial] = now;
      const auto ids = std::views::keys(looks);
      rota.recut(evenCuts({ids.begin(), ids.end()}, 256));
      EXPECT_LT(rota.stretches.size(), 2 * 256);
      rota.advance(rota.due(kWeek, now), now);
      size_t looked = 0;
      for (auto& [id, look] : looks) {
        const auto next = std::ranges::upper_bound(rota.stretches, ObjectId{1, id}, {}, &Rota::Stretch::from);
        if (std::prev(next)->looked == now) look = now, ++looked;
        ASSERT_LE(rota.oldestReview(), look);
        ASSERT_LE(now.seconds + 28 * kHour - look.seconds, 168 * kHour) << seed << ", night " << night;
      }
      EXPECT_LT(looked, 4000 / 3) << seed << ", night " << night;
    }
  }
}

TEST(Rota, EachShareIsSpreadOverTheServers) {
  constexpr size_t kServers = 16;
  Time now{1000 * kHour};
  Rota rota = evenRota(now);
  for (int night = 0; night < 30; ++night) {
    now.seconds += 24 * kHour;
    const Rota::Share share = rota.due(kWeek, now);
    std::array<size_t, kServers> load{};
    for (const uint32_t place : share) ++load.at(place * kServers / kStretches);
    EXPECT_LE(std::ranges::max(load) * kServers, share.size() * 5 / 4) << night;
    rota.advance(share, now);
  }
}

TEST(Rota, AShareIsBoundedAtBothEnds) {
  const Rota rota = evenRota({kHour});
  EXPECT_FALSE(rota.owesShare(kWeek, {kHour + 60}));
  EXPECT_EQ(rota.due(kWeek, {1000 * kHour}).size(), rota.due(kWeek, {73 * kHour}).size());
  EXPECT_EQ(rota.due(24h, {24 * kHour}).size(), kStretches);
  EXPECT_FALSE(rota.owesShare(0s, {1000 * kHour}));
  EXPECT_TRUE(rota.owesShare(kWeek, {0}));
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
    const int64_t first_dusk = wallClock().seconds + 24 * kHour;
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
    EXPECT_EQ(site.repository.load(night.info).facts.oldest_review->seconds, first_dusk);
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

TEST(Rolling, FindsEachKindOfNameThatTheLogLeftOut) {
  using Change = std::function<void(MemoryFilesystem&, ObjectId directory)>;
  const std::vector<Change> changes{[](MemoryFilesystem& fs, ObjectId in) { fs.make({in, "new"}, FileType::kRegular); },
                                    [](MemoryFilesystem& fs, ObjectId in) { fs.remove({in, "0"}); },
                                    [](MemoryFilesystem& fs, ObjectId in) { fs.exchange({in, "0"}, {in, "1"}); },
                                    [](MemoryFilesystem& fs, ObjectId in) { fs.rename({in, "0"}, {in, "other"}); },
                                    [](MemoryFilesystem& fs, ObjectId in) { fs.link(fs.at({in, "0"}), {in, "link"}); }};
  for (const bool ids : {true, false}) {
    for (const Change& change : changes) {
      onSite(1, {.lists_ids = ids, .hides_ids = !ids}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        site.parameters.rescan_seconds = 30;
        site.parameters.excludes = {"2", "/d/3"};
        const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 5);
        backUp(site);
        sleepFor(1min);
        EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
        unlogged(filesystem, [&] { change(filesystem, directory); });
        sleepFor(1min);
        EXPECT_EQ(backUp(site).info.mode, BackupMode::kRescan);
      });
    }
  }
}

// Its id still opens it, and its directory's turn may be days away.
TEST(Rolling, StoresNothingUnderANameThatAFileHasLeft) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = 168 * kHour;
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 200);
    const SnapshotRows first(site.repository, backUp(site).info);
    unlogged(filesystem, [&] {
      for (const auto& [name, id] : std::map(filesystem.find(directory)->children)) {
        filesystem.rename({directory, name}, {MemoryFilesystem::kTop, "private" + name});
        filesystem.write(id);
      }
    });
    sleepFor(24h);
    const SnapshotRows next(site.repository, site.backUp().info);
    for (const auto& [id, contents] : next.contents) EXPECT_EQ(contents, first.contents.at(id));
  });
}

TEST(Rolling, BlamesNoLogThatItCouldNotReadToItsEnd) {
  onSite(1, {.width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 2);
    site.parameters.rescan_seconds = kHour;
    backUp(site);
    sleepFor(1h);
    Night night(site, {.loses_source = true});
    bool has_changed = false;
    night.after_stage = [&] {
      if (has_changed) night.closeNow();
    };
    const SnapshotInfo info = night.run([&] {
      if (night.row != "catch-up/share" || std::exchange(has_changed, true)) return;
      filesystem.write(filesystem.at({directory, "0"}));
      for (const ObjectId each : {kRoot, directory}) makeFiles(filesystem, {each, "new"}, 0);
    });
    EXPECT_EQ(info.verdict, Verdict::kIncomplete);
    EXPECT_EQ(site.repository.load(info).facts.missed_changes, 0);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kRescan);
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
