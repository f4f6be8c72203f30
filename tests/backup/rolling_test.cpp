#include "backup/rolling/rolling.h"

#include <numeric>

#include "backup/night.h"
#include "backup/rolling/sweep.h"
#include "base/retry.h"
#include "browse/projects.h"
#include "engine/local.h"
#include "engine/optional_work.h"
#include "support/misses.h"

namespace sheaf {
namespace {

constexpr int64_t kHour = 3600;
constexpr Duration kWeek = 168h;

// As the command does. `night` makes a run, and returns its counters.
void withReview(MemorySite& site, const std::function<Counters()>& night) {
  if (counter(night(), kFindingsLeftCounter) == 0) return;
  site.parameters.only_reviews = true;
  EXPECT_EQ(counter(night(), kFindingsLeftCounter), 0);
  site.parameters.only_reviews = false;
}

// The last of those one or two, with the work of both.
MemorySite::Night backUpAndReview(MemorySite& site) {
  std::vector<MemorySite::Night> runs;
  withReview(site, [&] { return runs.emplace_back(site.backUp()).counters; });
  if (runs.size() == 1) return runs[0];
  EXPECT_EQ(runs[0].info.mode, BackupMode::kLog);
  EXPECT_EQ(runs[0].info.verdict, Verdict::kComplete);
  runs[1].operations += runs[0].operations;
  for (const auto& [name, amount] : runs[0].counters) runs[1].counters[name] += amount;
  return runs[1];
}

MemorySite::Night saveAll(MemorySite& site) {
  MemorySite::Night night = backUpAndReview(site);
  EXPECT_EQ(night.broken, "");
  EXPECT_EQ(night.info.verdict, Verdict::kComplete);
  return night;
}

// Such is the state from which a summary is printed if the run has published, and its record was not seen closed.
TEST(RescanSchedule, AStateThatWasRebuiltFromItsSnapshotKnowsOfNoLook) {
  for (const BackupMode mode : {BackupMode::kLog, BackupMode::kList}) {
    EXPECT_EQ(rescanScheduleAfter(BackupState{.mode = mode}).oldestReview(), std::nullopt);
  }
}

std::vector<ObjectId> evenCuts(const std::vector<uint64_t>& ids, size_t parts) {
  std::vector<ObjectId> cuts;
  for (size_t part = 1; part < parts; ++part) cuts.push_back({1, ids[ids.size() * part / parts]});
  return cuts;
}

RescanSchedule evenRescanSchedule(Time time) {
  RescanSchedule rescan_schedule = RescanSchedule::allAt(time);
  std::vector<uint64_t> ids(kStretches);
  std::iota(ids.begin(), ids.end(), 1);
  rescan_schedule.recut(evenCuts(ids, kStretches));
  return rescan_schedule;
}

// Each day a twentieth of the ids is born at one of four servers, and a run of as many dies.
TEST(RescanSchedule, NoLookGrowsOlderThanThePeriodWhileIdsComeAndGo) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    Time now{1000 * kHour};
    RescanSchedule rescan_schedule = RescanSchedule::allAt(now);
    std::map<uint64_t, Time> looks;
    uint64_t serial = 0;
    while (looks.size() < 4000) looks[(random() % 4) << 32 | ++serial] = now;
    for (int night = 0; night < 40; ++night) {
      now.seconds += (20 + random() % 9) * kHour;
      const auto dead = std::next(looks.begin(), random() % 3800);
      looks.erase(dead, std::next(dead, 200));
      for (const uint64_t server = random() % 4; looks.size() < 4000;) looks[server << 32 | ++serial] = now;
      const auto ids = std::views::keys(looks);
      rescan_schedule.recut(evenCuts({ids.begin(), ids.end()}, 256));
      EXPECT_LT(rescan_schedule.stretches.size(), 2 * 256);
      rescan_schedule.advance(rescan_schedule.due(kWeek, now), now);
      size_t looked = 0;
      for (auto& [id, look] : looks) {
        const auto next =
            std::ranges::upper_bound(rescan_schedule.stretches, ObjectId{1, id}, {}, &RescanSchedule::Stretch::from);
        if (std::prev(next)->looked == now) look = now, ++looked;
        ASSERT_LE(rescan_schedule.oldestReview(), look);
        ASSERT_LE(now.seconds + 28 * kHour - look.seconds, 168 * kHour) << seed << ", night " << night;
      }
      EXPECT_LT(looked, 4000 / 3) << seed << ", night " << night;
    }
  }
}

TEST(RescanSchedule, EachShareIsSpreadOverTheServers) {
  constexpr size_t kServers = 16;
  Time now{1000 * kHour};
  RescanSchedule rescan_schedule = evenRescanSchedule(now);
  for (int night = 0; night < 30; ++night) {
    now.seconds += 24 * kHour;
    const RescanSchedule::Share share = rescan_schedule.due(kWeek, now);
    std::array<size_t, kServers> load{};
    for (const uint32_t place : share) ++load.at(place * kServers / kStretches);
    EXPECT_LE(std::ranges::max(load) * kServers, share.size() * 5 / 4) << night;
    rescan_schedule.advance(share, now);
  }
}

TEST(RescanSchedule, AShareIsBoundedAtBothEnds) {
  const RescanSchedule rescan_schedule = evenRescanSchedule({kHour});
  EXPECT_FALSE(rescan_schedule.needsShare(kWeek, {kHour + 60}));
  EXPECT_EQ(rescan_schedule.due(kWeek, {1000 * kHour}).size(), rescan_schedule.due(kWeek, {73 * kHour}).size());
  EXPECT_EQ(rescan_schedule.due(24h, {24 * kHour}).size(), kStretches);
  EXPECT_FALSE(rescan_schedule.needsShare(0s, {1000 * kHour}));
  EXPECT_TRUE(rescan_schedule.needsShare(kWeek, {0}));
}

TEST(RescanSchedule, OneLookInFourIsExactAndNoneIsOlderThanFourPeriods) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    Time now{1000 * kHour};
    RollingState state{evenRescanSchedule(now)};
    std::vector<ObjectId> cuts;
    for (const RescanSchedule::Stretch& stretch : state.rescan_schedule.stretches | std::views::drop(1))
      cuts.push_back(stretch.from);
    size_t looks = 0;
    size_t by_status = 0;
    for (int night = 0; night < 100; ++night) {
      now.seconds += (20 + random() % 9) * kHour;
      state.recut(cuts);
      state.due = state.rescan_schedule.due(kWeek, now);
      state.chooseByStatus(kWeek, now);
      state.advance(state.due, now);
      looks += state.due.size();
      by_status += state.by_status.size();
      ASSERT_LE(now.seconds + 28 * kHour - std::ranges::min(state.exact_looks).seconds, 4 * 168 * kHour) << seed;
    }
    EXPECT_GT(by_status, looks * 70 / 100) << seed;
  }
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
      night = backUpAndReview(site);
      EXPECT_EQ(night.info.mode, BackupMode::kLog);
      EXPECT_LT(night.operations, 2 * whole);
      EXPECT_LT(counter(night.counters, kMissedChangesCounter), 25);
      missed += site.repository.load(night.info).facts.missed_changes;
    }
    EXPECT_EQ(night.broken, "");
    EXPECT_EQ(missed, files.size());
    // A stretch with a miss has its turn in the second backup, which begins a second later.
    EXPECT_THAT(site.repository.load(night.info).facts.oldest_review->seconds,
                testing::AnyOf(first_dusk, first_dusk + 1));
  });
}

// 400 files, of which one has been written without a record, and the night whose sweep has found that.
MemorySite::Night nightWithOneMiss(MemorySite& site) {
  site.parameters.rescan_seconds = 24 * kHour;
  const ObjectId file = site.filesystem.at({makeFiles(site.filesystem, {kRoot, "a"}, 400), "200"});
  backUp(site);
  unlogged(site.filesystem, [&] { site.filesystem.write(file); });
  sleepFor(23h);
  MemorySite::Night night = site.backUp();
  EXPECT_EQ(readHandover(site.repository.load(night.info)).unreviewed.findings, 1);
  return night;
}

TEST(Rolling, TheSecondBackupReviewsOnlyTheStretchOfAMiss) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem&) {
    const MemorySite::Night first = nightWithOneMiss(site);
    sleepFor(6h);
    site.parameters.only_reviews = true;
    const MemorySite::Night second = backUp(site);
    EXPECT_EQ(counter(second.counters, kMissedChangesCounter), 1);
    EXPECT_LT(second.operations, first.operations / 10);
    const Handover next = readHandover(site.repository.load(second.info));
    EXPECT_EQ(next.unreviewed, Unreviewed{});
    // So tomorrow's share is a whole day's.
    EXPECT_EQ(next.rescan_schedule.moved.seconds, first.info.started.seconds);
  });
}

TEST(Rolling, WithoutASecondBackupTheNextNightSavesAMissAndStillSweepsBeside) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    nightWithOneMiss(site);
    makeFiles(filesystem, {kRoot, "b"}, 400);
    sleepFor(12h);
    std::set<std::string> rows;
    site.before_stage = [&](const Stage& stage) { rows.insert(decode<BackupState>(stage.state).cursor.row); };
    const MemorySite::Night night = backUp(site);
    EXPECT_THAT(rows, testing::IsSupersetOf({"sweep", "catch-up/share"}));
    EXPECT_EQ(counter(night.counters, kMissedChangesCounter), 1);
  });
}

TEST(RescanSchedule, WhatIsUnreviewedStaysSoWhenItsStretchIsDividedOrJoined) {
  RollingState state{{{{{}, {9}}, {{1, 10}, {9}}, {{1, 20}, {9}}, {{1, 30}, {9}}, {{1, 40}, {9}}}}};
  state.unreviewed = {{1, 3}, 2};
  state.recut({{1, 12}, {1, 14}, {1, 16}, {1, 45}});
  for (uint64_t id = 1; id < 50; ++id)
    EXPECT_EQ(state.isUnreviewed(state.rescan_schedule.placeOf({1, id})), id >= 10 && id < 40) << id;
}

TEST(Rolling, FilesOfASilentServerAreNoErrorsAndTheirStretchesStayDue) {
  for (const bool is_stage : {false, true}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = 24 * kHour;
      site.parameters.patience_ms = 1000;
      makeFiles(filesystem, {kRoot, "a"}, 40);
      const SnapshotInfo first = backUp(site).info;
      sleepFor(is_stage ? 49h : 23h);
      filesystem.data_server_down = 1;
      const MemorySite::Night night = site.backUp();
      EXPECT_EQ(night.info.errors, 0);
      EXPECT_EQ(night.info.verdict, is_stage ? Verdict::kPartial : Verdict::kComplete);
      EXPECT_EQ(counter(night.counters, kFindingsLeftCounter), 0);
      EXPECT_EQ(site.repository.load(night.info).facts.oldest_review->seconds, first.started.seconds);
    });
  }
}

TEST(Rolling, ASilentServerKeepsNothingElseFromItsTurn) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = kWeek / 1s;
    site.parameters.patience_ms = 1000;
    std::vector<ObjectId> directories(30);
    for (size_t i = 0; i < directories.size(); ++i)
      directories[i] = makeFiles(filesystem, {kRoot, std::to_string(i)}, 7);
    backUp(site);
    unlogged(filesystem, [&] {
      for (const ObjectId directory : directories) filesystem.chmod(directory, 01753);
    });
    filesystem.data_server_down = 1;
    uint64_t missed = 0;
    for (int day = 0; day < 7; ++day) {
      sleepFor(24h);
      missed += counter(backUpAndReview(site).counters, kMissedChangesCounter);
    }
    EXPECT_EQ(missed, directories.size());
  });
}

TEST(Rolling, AMissThatIsSavedBesideASilentServerIsNotLeft) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.patience_ms = 1000;
    nightWithOneMiss(site);
    filesystem.data_server_down = (filesystem.at({filesystem.at({kRoot, "a"}), "200"}).low + 1) % 4;
    site.parameters.only_reviews = true;
    const MemorySite::Night second = site.backUp();
    EXPECT_EQ(counter(second.counters, kMissedChangesCounter), 1);
    EXPECT_EQ(readHandover(site.repository.load(second.info)).unreviewed, Unreviewed{});
  });
}

TEST(Rolling, ARunThatGoesOnAfterItsNightDoesNotAwaitItsSweep) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = 24 * kHour;
    const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 40);
    const SnapshotInfo first = backUp(site).info;
    filesystem.write(filesystem.at({directory, "0"}));
    sleepFor(23h);
    site.parameters.stops_at = Time{wallClock().seconds + 8 * kHour};
    beforeRow(site, "catch-up/objects", [] { sleepFor(24h); });
    EXPECT_EQ(site.repository.load(backUp(site).info).facts.oldest_review->seconds, first.started.seconds);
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
    const auto night = saveAll(site);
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
  for (const uint64_t variant : {0, 1, 2, 4}) {
    const SmallSweeps shape(variant);
    const bool ids = variant < 2;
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
        EXPECT_EQ(saveAll(site).info.mode, BackupMode::kRescan);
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
    const SnapshotRows next(site.repository, backUpAndReview(site).info);
    for (const auto& [id, contents] : next.contents) EXPECT_EQ(contents, first.contents.at(id));
  });
}

// As a mapped write does.
TEST(Rolling, FindsAWriteThatMovesNoTimeWithinFourPeriods) {
  onSite(1, {.page_entries = 64, .misses_opens = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = 168 * kHour;
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 100);
    // After that the logs have been cleared, and have shown every open file.
    for (const auto& [name, id] : filesystem.find(directory)->children) filesystem.chgrp(id);
    for (int start = 0; start < 3; ++start) {
      for (MemoryFilesystem::Log& log : filesystem.logs) ++log.life;
      sleepFor(1h);
      backUp(site);
    }
    for (const auto& [name, id] : filesystem.find(directory)->children)
      ++const_cast<MemoryFilesystem::Object*>(filesystem.find(id))->version;
    uint64_t missed = 0;
    for (int day = 1; day <= 27; ++day) {
      sleepFor(24h);
      missed += counter(backUpAndReview(site).counters, kMissedChangesCounter);
      EXPECT_TRUE(day != 6 || missed < 60) << missed;
    }
    EXPECT_EQ(missed, 100);
  });
}

// A client has written files, and has not come back after the servers' restart.
TEST(Rolling, StillNeedsItsCheckAfterAShortNightWhoseClockWasBehind) {
  onSite(1, {.misses_opens = true, .logs_only_closes = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = 1000 * kHour;
    const auto pass = [&](Duration time) {
      sleepFor(time);
      site.parameters.open_files = packOpenFiles({}, wallClock());
    };
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 50);
    // So every log has records to clear.
    for (const auto& [name, id] : filesystem.find(directory)->children) filesystem.chgrp(id);
    for (MemoryFilesystem::Log& log : filesystem.logs) log.life = 1;
    for (int night = 0; night < 3; ++night) {
      pass(1min);
      backUp(site);
    }
    for (const auto& [name, id] : filesystem.find(directory)->children)
      unlogged(filesystem, [&, id = id] { filesystem.write(id); });
    for (MemoryFilesystem::Log& log : filesystem.logs) ++log.life;
    site.leads_clock = [] { return Time{wallClock().seconds - 5 * kHour}; };
    Night cut(site, {.begin = 1'000'000});
    const SnapshotInfo info = cut.run([&] {
      if (cut.row == "catch-up/share") cut.closeNow();
    });
    EXPECT_NE(info.verdict, Verdict::kComplete);
    site.leads_clock = wallClock;
    pass(1min);
    EXPECT_EQ(site.backUp().broken, "");
  });
}

// The rows of the next runs' stages.
std::shared_ptr<std::multiset<std::string>> watchRows(MemorySite& site) {
  auto rows = std::make_shared<std::multiset<std::string>>();
  site.before_stage = [rows](const Stage& stage) { rows->insert(decode<BackupState>(stage.state).cursor.row); };
  return rows;
}

TEST(Rolling, ALoggedNameHidesNoOtherOfItsDirectory) {
  for (const uint64_t variant : {0, 1, 2, 4}) {
    const SmallSweeps shape(variant);
    const char* row = variant < 2 ? "sweep" : "catch-up/read";
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = kHour;
      const ObjectId directory = makeFiles(filesystem, {kRoot, "hot"}, 3);
      backUp(site);
      unlogged(filesystem, [&] { filesystem.make({directory, "unlogged"}, FileType::kRegular); });
      filesystem.make({directory, "early"}, FileType::kRegular);
      sleepFor(1h);
      beforeRow(site, row, [&] { filesystem.make({directory, "late"}, FileType::kRegular); });
      EXPECT_EQ(saveAll(site).info.mode, BackupMode::kRescan);
    });
  }
}

// The last night has seen the link go, and tonight reads that record.
TEST(Rolling, TheRecordOfALostLinkHidesNoChange) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = kHour;
    const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular);
    filesystem.link(file, {kRoot, "link"});
    backUp(site);
    filesystem.write(file);
    beforeRow(site, "catch-up/objects", [&] { filesystem.remove({kRoot, "link"}); });
    backUp(site);
    unlogged(filesystem, [&] { filesystem.write(file); });
    sleepFor(1h);
    EXPECT_EQ(counter(saveAll(site).counters, kMissedChangesCounter), 1);
  });
}

TEST(Rolling, ALargeDirectoryCostsNoStageOfItsOwn) {
  for (const Cookies::Kind cookies : {Cookies::kComputed, Cookies::kSaved, Cookies::kStream}) {
    const SmallSweeps shape(0);
    sweepShape().most_names = 16;
    onSite(1, {.cookies = cookies, .page_entries = 7}, [](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = kHour;
      site.parameters.excludes = {"1*"};
      const ObjectId directory = makeFiles(filesystem, {kRoot, "large"}, 300);
      const uint64_t whole = backUp(site).operations;
      filesystem.rename({directory, "20"}, {directory, "early"});
      sleepFor(1h);
      std::set<std::string> rows;
      site.before_stage = [&](const Stage& stage) {
        const std::string row = decode<BackupState>(stage.state).cursor.row;
        if (rows.insert(row).second && row == "sweep") filesystem.remove({directory, "21"});
      };
      const MemorySite::Night night = backUp(site);
      EXPECT_THAT(rows, testing::Each(testing::AnyOf(testing::Not(testing::StartsWith("catch-up/")), "catch-up/read",
                                                     "catch-up/objects", "catch-up/names", "catch-up/read late",
                                                     "catch-up/follow", "catch-up/rank", "catch-up/end")));
      EXPECT_LT(night.operations, 2 * whole);
      EXPECT_EQ(counter(night.counters, kFindingsLeftCounter), 0);
      EXPECT_EQ(site.repository.load(night.info).facts.oldest_review->seconds, night.info.started.seconds);
      unlogged(filesystem, [&] { filesystem.exchange({directory, "22"}, {directory, "23"}); });
      sleepFor(1h);
      EXPECT_EQ(saveAll(site).info.mode, BackupMode::kRescan);
    });
  }
}

// The cache is small, as a real one is beside the tables of a huge directory.
TEST(Rolling, TheChangesOfALargeDirectoryAreReadOnceForAllItsFindings) {
  constexpr size_t kNames = 24000;
  constexpr size_t kNameBytes = 240;
  const SmallSweeps shape(0);
  sweepShape().most_names = 512;
  onSite(1, {.page_entries = 256}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = kHour;
    const ObjectId directory = makeFiles(filesystem, {kRoot, "large"}, 0);
    std::vector<Bytes> names(kNames);
    for (Bytes& name : names) {
      while (name.size() < kNameBytes) name += randomName();
      filesystem.make({directory, name}, FileType::kFifo);
    }
    ForwardingProgram().run(site);
    for (const Bytes& name : names | std::views::take(kNames / 2)) filesystem.remove({directory, name});
    sleepFor(1h);
    const std::unique_ptr<Source> source = makeMemorySource(filesystem);
    SegmentCache cache(*site.store, site.repository.sealer(), kMiB);
    Services services{randomName(), site.repository.sealer(), cache};
    Costs costs;
    const Stage last =
        runLocally(*makeBackup(site.repository, *source, site.parameters, services), {}, services, *site.store, &costs);
    EXPECT_EQ(counter(last.counters, kFindingsLeftCounter), 0);
    const uint64_t striking = costOf(costs, "sweep/strike").traffic.bytes_read;
    EXPECT_GT(striking, 0);
    EXPECT_LT(striking + costOf(costs, "sweep/hash").traffic.bytes_read, 3 * kNames / 2 * kNameBytes);
  });
}

TEST(Rolling, JudgingTheSweepGivesWayToTheDeadlineAndLeavesItsShareDue) {
  for (const std::string_view last_row : {"sweep/read", "sweep/hash", "sweep/strike"}) {
    SCOPED_TRACE(last_row);
    const SmallSweeps shape(0);
    sweepShape().most_names = 16;
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = 24 * kHour;
      const ObjectId directory = makeFiles(filesystem, {kRoot, "large"}, 60);
      const SnapshotInfo first = backUp(site).info;
      for (int i = 0; i < 30; ++i) filesystem.remove({directory, std::to_string(i)});
      unlogged(filesystem, [&] { filesystem.make({directory, "unlogged"}, FileType::kRegular); });
      sleepFor(23h);
      Night night(site, {.begin = 1'000'000});
      night.before_stage = [&] {
        if (night.row == "seal/audit") filesystem.chgrp(directory);
        if (night.row == last_row) night.closeNow();
      };
      const SnapshotInfo info = night.run([] {});
      EXPECT_GT(counter(night.counters, kGivenUpCounter), 0);
      EXPECT_EQ(counter(night.counters, kFindingsLeftCounter), 0);
      EXPECT_EQ(info.verdict, Verdict::kComplete);
      const Snapshot snapshot = site.repository.load(info);
      EXPECT_TRUE(readHandover(snapshot).share_was_cut);
      for (const RescanSchedule::Stretch& stretch : readHandover(snapshot).rescan_schedule.stretches)
        EXPECT_EQ(stretch.looked.seconds, first.started.seconds);
      sleepFor(1h);
      EXPECT_EQ(saveAll(site).info.mode, BackupMode::kRescan);
    });
  }
}

TEST(Rolling, ALargeDirectoryThatCannotBeListedIsAnError) {
  const SmallSweeps shape(2);
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = kHour;
    const ObjectId directory = makeFiles(filesystem, {kRoot, "large"}, 20);
    backUp(site);
    sleepFor(1h);
    std::string_view call;
    filesystem.before_call = [&](std::string_view each) { call = each; };
    filesystem.failing = [&](ObjectId id) { return id == directory && call == "list"; };
    EXPECT_EQ(counter(site.backUp().counters, kFindingsLeftCounter), 1);
    site.parameters.only_reviews = true;
    EXPECT_EQ(site.backUp().info.errors, 1);
  });
}

// Tells each task of the sweep beside a night, just before it runs and after. One that cannot reach a server is tried
// again.
class SweepWatch final : public ForwardingProgram {
 public:
  std::function<void(const Task&)> before;
  std::function<void(const Task&)> after = [](const Task&) {};

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    std::unique_ptr<Worker> real = backup->makeWorker(stage, sink);
    if (decode<BackupState>(stage.state).cursor.row != "sweep") return real;
    return std::make_unique<Watched>(std::move(real), *this);
  }

 private:
  struct Watched final : Worker {
    Watched(std::unique_ptr<Worker> real, SweepWatch& watch) : real(std::move(real)), watch(watch) {}
    size_t width() const override { return real->width(); }
    void flush(Step& step) override { real->flush(step); }
    void run(const Task& task, Step& step) override {
      const auto attempt = [&](Step& part) { watch.before(task), real->run(task, part), watch.after(task); };
      while (!tolerate(Fault::kUnavailable, [&] { step.runPart(attempt); })) sleepFor(1s);
    }
    std::unique_ptr<Worker> real;
    SweepWatch& watch;
  };
};

// Each has a block of the catalog to itself, so a stretch has several.
void saveHeavyFiles(MemorySite& site) {
  site.parameters.rescan_seconds = kHour;
  for (const auto& [name, id] : site.filesystem.find(makeFiles(site.filesystem, {kRoot, "a"}, 200))->children) {
    Bytes value;
    while (value.size() < 40 * kKiB) value += randomName();
    site.filesystem.setXattrs(id, {{"user.heavy", value}});
  }
  ForwardingProgram().run(site);
  sleepFor(1h);
  sweepShape().rows_in_piece = 2;
}

// Neighbouring ids lie on one server, and what waits is stored with each checkpoint.
TEST(Rolling, AWalkerSweepsManyStretchesAtOnceAndOnlyRangesWait) {
  const SmallSweeps shape(0);
  onSite(1, {.page_entries = 64, .width = 12}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    saveHeavyFiles(site);
    filesystem.before_call = [](std::string_view) { sleepFor(1ms); };
    std::set<ObjectId> running;
    std::vector<std::set<ObjectId>> moments;
    SweepWatch watch;
    watch.before = [&](const Task& task) {
      EXPECT_EQ(task.kind, AnyKind(BackupTask::kSweepShare).value);
      running.insert(firstSweptId(task));
      moments.push_back(running);
    };
    watch.after = [&](const Task& task) { running.erase(firstSweptId(task)); };
    const RescanSchedule schedule = readHandover(site.repository.load(watch.run(site))).rescan_schedule;
    ASSERT_GT(moments.size(), 2 * schedule.stretches.size());
    size_t most = 0;
    // At the end they divide, to fill the walker.
    for (const std::set<ObjectId>& ids : std::span(moments).first(moments.size() / 2)) {
      std::set<uint32_t> places;
      for (const ObjectId id : ids) places.insert(schedule.placeOf(id));
      ASSERT_EQ(places.size(), ids.size());
      most = std::max(most, places.size());
    }
    EXPECT_EQ(most, 12);
  });
}

TEST(Rolling, WhatWaitsForAServerDoesNotReadTheCatalogAgain) {
  const SmallSweeps shape(0);
  onSite(1, {.page_entries = 64, .width = 12}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    saveHeavyFiles(site);
    std::optional<Instant> back_at;
    filesystem.before_call = [&](std::string_view) {
      if (back_at && now() < *back_at) fail(Fault::kUnavailable, "the source is down");
    };
    std::set<ObjectId> pieces;
    size_t checks = 0;
    SweepWatch watch;
    watch.before = [&](const Task& task) {
      if (!back_at) back_at = now() + 10s;
      if (task.kind == AnyKind(BackupTask::kCheckShare).value) return void(++checks);
      EXPECT_TRUE(pieces.insert(firstSweptId(task)).second);
    };
    const SnapshotInfo info = watch.run(site);
    EXPECT_GT(checks, 10);
    EXPECT_GT(site.repository.load(info).facts.oldest_review->seconds, wallClock().seconds - kHour / 2);
  });
}

TEST(Rolling, AfterADeadlineHasCutTheSweepTheNextShareGoesInParts) {
  onSite(1, {.width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "a"}, 40);
    site.parameters.rescan_seconds = 168 * kHour;
    backUp(site);
    for (const auto& [closes, wanted] :
         {std::pair(true, "sweep"), std::pair(false, "catch-up/share"), std::pair(false, "sweep")}) {
      sleepFor(24h);
      Night night(site, {.begin = 1'000'000});
      std::set<std::string> rows;
      night.run([&] {
        rows.insert(night.row);
        if (closes && night.row == "sweep") night.beginWindDown();
      });
      EXPECT_TRUE(rows.contains(wanted)) << wanted;
    }
  });
}

TEST(Rolling, FindsANameInADirectoryThatTheLastNightLeftPending) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = 24 * kHour;
    const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 2);
    backUp(site);
    filesystem.remove({directory, "0"});
    Night night(site, {.begin = 0, .hurry = 0});
    EXPECT_EQ(night.run([] {}).verdict, Verdict::kIncomplete);
    unlogged(filesystem, [&] { filesystem.make({directory, "unlogged"}, FileType::kRegular); });
    // So the refresh takes it before it is outstanding a listing.
    filesystem.chgrp(directory);
    sleepFor(24h);
    EXPECT_GT(counter(site.backUp().counters, kMissedChangesCounter), 0);
  });
}

TEST(Rolling, BlamesNoFileForTheOneThatHasTakenItsName) {
  for (const bool dies : {false, true}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = kHour;
      site.parameters.patience_ms = 1000;
      const ObjectId file = filesystem.make({kRoot, "name"}, FileType::kRegular);
      backUp(site);
      sleepFor(3h);
      beforeRow(site, "catch-up/share", [&] {
        dies ? filesystem.remove({kRoot, "name"}) : void(filesystem.rename({kRoot, "name"}, {kRoot, "other"}));
        filesystem.data_server_down = filesystem.make({kRoot, "name"}, FileType::kRegular).low % 4;
      });
      const MemorySite::Night night = site.backUp();
      EXPECT_EQ(night.broken, "");
      for (const SnapshotRows rows(site.repository, night.info); const Note& note : rows.notes)
        EXPECT_FALSE(note.id == file && note.error == EHOSTDOWN);
    });
  }
}

TEST(Rolling, AFileThatItCannotReadIsOneError) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = kHour;
    const ObjectId file = filesystem.make({makeFiles(filesystem, {kRoot, "lab"}, 1), "name"}, FileType::kRegular);
    backUp(site);
    sleepFor(3h);
    filesystem.failing = [&](ObjectId id) { return id == file; };
    const SnapshotInfo info = site.backUp().info;
    EXPECT_EQ(info.mode, BackupMode::kLog);
    EXPECT_EQ(info.errors, 1);
    // Each note is a line of `skipped`, and a remark of a restore.
    EXPECT_THAT(SnapshotRows(site.repository, info).notes, testing::ElementsAre(testing::Field(&Note::id, file)));
    std::map<Bytes, uint64_t> errors;
    for (const auto& [path, row] : readProjects(site.repository, info)) {
      if (row.errors > 0) errors[path] = row.errors;
    }
    EXPECT_THAT(errors, testing::ElementsAre(testing::Pair("lab", 1)));
  });
}

// Describes the first broken promise of some nights that each owe all of the tree, or a part of it.
std::string nightsWithMisses(uint64_t seed, ChurnRule omitted, uint64_t& mended) {
  std::string broken;
  const SmallSweeps shape(seed);
  onSite(seed, {.large_share = 0.05, .tells_open_files = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    std::mt19937_64& random = filesystem.random;
    site.parameters.rescan_seconds = (seed % 3 == 0 ? 72 : 24) * kHour;
    site.omitted_rule = omitted;
    change(filesystem, kGrowingMix, 80);
    SnapshotInfo last = backUp(site).info;
    for (int day = 0; day < 4 && broken.empty(); ++day) {
      change(filesystem, kEvenMix, 10);
      sleepFor(23h);
      const Oracle oracle(filesystem);
      Misses misses(filesystem, random() % 4);
      withReview(site, [&] {
        Night night(site, random() % 3 == 0 ? Night::Plan{.begin = 30 + random() % 150} : Night::Plan{});
        uint64_t changes_left = random() % 30;
        const SnapshotInfo info = night.run([&] {
          if (changes_left > 0 && random() % 8 == 0) --changes_left, filesystem.change(kEvenMix);
        });
        if (broken.empty()) broken = oracle.check(site.repository, info);
        const RescanSchedule earlier = readHandover(site.repository.load(std::exchange(last, info))).rescan_schedule;
        if (broken.empty()) broken = misses.check(site.repository, earlier, info, oracle);
        return night.counters;
      });
      mended += misses.mended();
    }
  });
  return broken;
}

TEST(Rolling, NoStretchHasItsTurnAndKeepsAMiss) {
  uint64_t mended = 0;
  for (const uint64_t seed : seeds(100)) EXPECT_EQ(nightsWithMisses(seed, ChurnRule::kNone, mended), "") << seed;
  EXPECT_GT(mended, 0);
}

TEST(Rolling, ThoseSeedsNoticeASweepWhoseFindingsAreLost) {
  for (const ChurnRule rule : {ChurnRule::kReviewWhatIsLeft, ChurnRule::kKeepUnsweptDue}) {
    uint64_t mended = 0;
    const auto fails = [&](uint64_t seed) {
      return nightsWithMisses(seed, rule, mended).ends_with("an unlogged change");
    };
    EXPECT_TRUE(std::ranges::any_of(std::views::iota(uint64_t{0}, uint64_t{2000}), fails)) << static_cast<int>(rule);
  }
}

TEST(Rolling, BlamesNoLogThatItCouldNotReadToItsEnd) {
  onSite(1, {.width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 2);
    site.parameters.rescan_seconds = kHour;
    backUp(site);
    // So late, the share is a stage.
    sleepFor(3h);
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

// A share that is late is a stage. Any other costs no second backup.
TEST(Rolling, TakesNoLoggedChangeForAMiss) {
  for (const uint64_t seed : seeds(200)) {
    const SmallSweeps shape(seed / 2);
    onSite(seed, {.large_share = 0.1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const bool is_late = seed % 2 == 0;
      site.parameters.rescan_seconds = 30;
      change(filesystem, kGrowingMix, 80);
      backUp(site);
      ChurnMix mix = kEvenMix;
      mix.hold = 0;
      change(filesystem, mix, 20);
      filesystem.before_call = [&](std::string_view) {
        if (filesystem.random() % 4 == 0) filesystem.change(mix);
      };
      sleepFor(is_late ? 2min : 30s);
      const auto rows = watchRows(site);
      const auto night = backUp(site);
      EXPECT_TRUE(rows->contains(is_late ? "catch-up/share" : "sweep"));
      EXPECT_EQ(counter(night.counters, kFindingsLeftCounter), 0);
      EXPECT_EQ(counter(night.counters, kMissedChangesCounter), 0);
      EXPECT_GE(site.repository.load(night.info).facts.oldest_review, night.info.started);
    });
  }
}

}  // namespace
}  // namespace sheaf
