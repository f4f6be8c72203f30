// Rescans of several nights on sources without a lasting log.

#include "backup/night/long_rescan.h"

#include "backup/night.h"
#include "repository/damage.h"

namespace sheaf {
namespace {

constexpr uint64_t kAmple = 100'000;
constexpr MemoryFilesystem::Options kNoLog{.logged = false, .page_entries = 64, .width = 1};

SnapshotInfo nextNight(MemorySite& site, uint64_t calls) {
  sleepFor(24h);
  return Night(site, {.begin = calls}).run([] { sleepFor(1s); });
}

// Runs `body` on a new mount for each number of calls, until it says that so many were enough for its night.
void forEachCut(const std::function<bool(MemorySite&, MemoryFilesystem&, uint64_t calls)>& body) {
  bool enough = false;
  for (uint64_t calls = 0; !enough && !testing::Test::HasFailure(); ++calls) {
    onSite(calls, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      enough = body(site, filesystem, calls);
    });
  }
}

// A still tree's look that is cut after so many calls, and ends on the next night. True if it was not cut.
bool expectCompleteRescan(MemorySite& site, uint64_t calls, const std::vector<Bytes>& path, ObjectId id) {
  SnapshotInfo info = nextNight(site, calls);
  const bool enough = info.pending == 0;
  if (!enough) info = nextNight(site, kAmple);
  EXPECT_EQ(info.verdict, Verdict::kComplete);
  EXPECT_EQ(SnapshotRows(site.repository, info).at(path), id);
  return enough;
}

// The next night begins a new rescan.
void leaveLargeFilesPending(MemorySite& site) {
  Night night(site, {.begin = kAmple});
  night.run([&] {
    if (night.row == "walk/later") night.closeNow();
  });
  site.parameters.excludes = {"other rules"};
}

// Forty saved directories, and the first night of a rescan of them. Returns one that it has passed, and one ahead of
// it.
std::pair<ObjectId, Place> startLongRescan(MemorySite& site, MemoryFilesystem& filesystem) {
  for (int directory = 0; directory < 40; ++directory)
    makeFiles(filesystem, {makeFiles(filesystem, {kRoot, std::to_string(directory)}, 1), "project"}, 2);
  sleepFor(1h);
  backUp(site);
  const SnapshotRows rows(site.repository, Night(site, {.begin = 200}).run([] {}));
  std::map<bool, ObjectId> by_pending;
  for (const auto& [name, id] : filesystem.find(kRoot)->children) {
    const ObjectId project = filesystem.at({id, "project"});
    const auto covers = [&, id = id](const Note& note) { return note.id == id || note.id == project; };
    by_pending[std::ranges::any_of(rows.notes, covers)] = id;
  }
  return {by_pending.at(false), {by_pending.at(true), "project"}};
}

TEST(LongRescan, EachNightPublishesAtItsDeadline) {
  onSite(1, kNoLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    startLongRescan(site, filesystem);
    int nights = 0;
    for (bool pending = true; pending; ++nights) {
      ASSERT_LT(nights, 8);
      const Time began{wallClock().seconds + 24h / 1s};
      const SnapshotInfo info = nextNight(site, 60);
      EXPECT_LE(wallClock().seconds - began.seconds, 61) << "each call takes a second";
      EXPECT_EQ(info.files, 120);
      EXPECT_LT(info.time(), began);
      EXPECT_GE(info.newest_time, began);
      pending = info.pending > 0;
    }
    EXPECT_GT(nights, 2);
  });
}

TEST(LongRescan, KeepsADirectoryThatMovesBehindIt) {
  onSite(1, kNoLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const auto [behind, ahead] = startLongRescan(site, filesystem);
    sleepFor(24h);
    ASSERT_TRUE(filesystem.rename(ahead, {behind, "moved"}));
    const SnapshotInfo info = Night(site, {.begin = kAmple}).run([] {});
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    EXPECT_EQ(info.files, 118);
    EXPECT_EQ(SnapshotRows(site.repository, info).lost.size(), 2);
    backUp(site);
  });
}

TEST(LongRescan, ListsADirectoryThatLeavesItsPathBeforeItsListing) {
  int lacking = 0;
  bool moved = true;
  for (int moment = 0; moved && !HasFailure(); ++moment) {
    onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      const Place ahead = startLongRescan(site, filesystem).second;
      const ObjectId inner = makeFiles(filesystem, {filesystem.at(ahead), "inner"}, 1);
      sleepFor(24h);
      int calls = 0;
      Night night(site, {.begin = kAmple});
      const SnapshotInfo info = night.run([&] {
        if (night.row == "walk/later" && calls++ == moment) filesystem.rename(ahead, {kRoot, "moved"});
      });
      moved = calls > moment;
      ASSERT_TRUE(info.newest_time) << "it goes on with the look";
      const SnapshotRows rows(site.repository, info);
      if (!rows.records.contains(inner) || rows.records.contains(filesystem.at({inner, "0"}))) return;
      ++lacking;
      EXPECT_TRUE(std::ranges::count(rows.notes, inner, &Note::id) > 0) << "saved as empty, at " << moment;
    });
  }
  EXPECT_GT(lacking, 0);
}

TEST(LongRescan, ListsADirectoryThatMovesWhileNamesInItArePending) {
  int lacking = 0;
  forEachCut([&](MemorySite& site, MemoryFilesystem& filesystem, uint64_t calls) {
    makeFiles(filesystem, {kRoot, "c"}, 8);
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 0);
    makeFiles(filesystem, {kRoot, "e"}, 8);
    backUp(site);
    for (const char* name : {"x", "y", "z"}) filesystem.make({directory, name}, FileType::kRegular);
    if (nextNight(site, calls).pending == 0) return true;
    filesystem.rename({kRoot, "d"}, {kRoot, "moved"});
    const SnapshotRows rows(site.repository, nextNight(site, kAmple));
    const auto is_known = [&](const auto& entry) { return rows.records.contains(entry.second); };
    if (rows.records.contains(directory) && !std::ranges::all_of(filesystem.find(directory)->children, is_known)) {
      ++lacking;
      EXPECT_GT(std::ranges::count(rows.notes, directory, &Note::id), 0) << "it passes for whole";
    }
    return false;
  });
  EXPECT_GT(lacking, 0);
}

TEST(LongRescan, KeepsAFileThatMovesBehindIt) {
  for (const Trust::Ids ids : {Trust::Ids::kStable, Trust::Ids::kOpenable}) {
    for (const bool directory_goes : {false, true}) {
      onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        mount(site, ids);
        const auto [behind, ahead] = startLongRescan(site, filesystem);
        const ObjectId project = filesystem.at(ahead);
        const ObjectId file = filesystem.at({project, "0"});
        sleepFor(1h);
        ASSERT_TRUE(filesystem.rename({project, "0"}, {behind, "moved"}));
        filesystem.remove({project, "1"});
        if (directory_goes) filesystem.remove(ahead);
        const SnapshotInfo info = nextNight(site, kAmple);
        EXPECT_EQ(info.verdict, Verdict::kPartial);
        const SnapshotRows rows(site.repository, info);
        EXPECT_THAT(rows.lost.at(file).paths, testing::ElementsAre(testing::EndsWith("/project/0")));
        EXPECT_EQ(info.files, 118);
        EXPECT_EQ(rows.lost.size(), ids == Trust::Ids::kOpenable ? 1 : 2);
        EXPECT_EQ(counter(backUp(site).counters, "files_read"), 0);
      });
    }
  }
}

TEST(LongRescan, ThatIsNeverProvedStillDropsWhatIsGone) {
  onSite(1, kNoLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const auto [behind, ahead] = startLongRescan(site, filesystem);
    for (const char* name : {"0", "1"}) filesystem.remove({filesystem.at(ahead), name});
    filesystem.remove(ahead);
    filesystem.remove({ahead.parent, "0"});
    SnapshotInfo info;
    for (uint32_t looks = 0; looks < 3; looks += info.pending == 0) {
      for (const auto& [name, id] : filesystem.find(kRoot)->children) filesystem.chgrp(id);
      info = nextNight(site, 400);
      ASSERT_NE(info.verdict, Verdict::kComplete);
    }
    EXPECT_EQ(info.files, 117);
    EXPECT_EQ(SnapshotRows(site.repository, info).lost.size(), 3);
    sleepFor(31 * 24h);
    EXPECT_EQ(SnapshotRows(site.repository, nextNight(site, 400)).lost.size(), 3);
    EXPECT_THAT(SnapshotRows(site.repository, nextNight(site, 400)).lostPaths(), testing::IsEmpty());
  });
}

TEST(LongRescan, ReadsDamagedFilesBehindIt) {
  onSite(1, kNoLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    std::optional damaged = filesystem.at({startLongRescan(site, filesystem).first, "0"});
    reportDamage(site.repository, site.parameters.name, [&] { return std::exchange(damaged, std::nullopt); });
    Night night(site, {.begin = kAmple});
    EXPECT_EQ(night.run([] {}).verdict, Verdict::kComplete);
    EXPECT_EQ(counter(night.counters, "files_read"), 1);
  });
}

TEST(LongRescan, FindsTheFileThatHasTakenTheNameOfAPendingOne) {
  forEachCut([](MemorySite& site, MemoryFilesystem& filesystem, uint64_t calls) {
    const ObjectId walked_last = makeFiles(filesystem, {kRoot, "last"}, 0);
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 1);
    filesystem.make({directory, "name"}, FileType::kRegular, true);
    leaveLargeFilesPending(site);
    const ObjectId file = filesystem.at({directory, "0"});
    filesystem.rename({directory, "name"}, {walked_last, "moved"});
    filesystem.rename({directory, "0"}, {directory, "name"});
    return expectCompleteRescan(site, calls, {"d", "name"}, file);
  });
}

TEST(LongRescan, FindsTheFileThatHasReplacedALinkOfAPendingOne) {
  for (const bool link_is_walked_last : {false, true}) {
    forEachCut([&](MemorySite& site, MemoryFilesystem& filesystem, uint64_t calls) {
      if (link_is_walked_last) makeFiles(filesystem, {kRoot, "e"}, 0);
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 1);
      if (!link_is_walked_last) makeFiles(filesystem, {kRoot, "e"}, 0);
      filesystem.link(filesystem.make({directory, "name"}, FileType::kRegular, true),
                      {filesystem.at({kRoot, "e"}), "link"});
      leaveLargeFilesPending(site);
      const ObjectId file = filesystem.at({directory, "0"});
      filesystem.rename({directory, "0"}, {directory, "name"});
      return expectCompleteRescan(site, calls, {"d", "name"}, file);
    });
  }
}

TEST(LongRescan, FindsWhatHasTheNameOfADirectoryThatHasMoved) {
  forEachCut([](MemorySite& site, MemoryFilesystem& filesystem, uint64_t calls) {
    for (const char* name : {"a", "b"}) makeFiles(filesystem, {makeFiles(filesystem, {kRoot, name}, 0), "moves"}, 0);
    backUp(site);
    const ObjectId a = filesystem.at({kRoot, "a"});
    const ObjectId b = filesystem.at({kRoot, "b"});
    filesystem.rename({a, "moves"}, {b, "from a"});
    filesystem.rename({b, "moves"}, {a, "from b"});
    makeFiles(filesystem, {b, "moves"}, 1);
    const ObjectId file = filesystem.make({a, "moves"}, FileType::kRegular);
    return expectCompleteRescan(site, calls, {"a", "moves"}, file);
  });
}

TEST(LongRescan, FindsAFileThatComesBackToANameThatItHasSeenGone) {
  int kept = 0;
  forEachCut([&](MemorySite& site, MemoryFilesystem& filesystem, uint64_t calls) {
    makeFiles(filesystem, {kRoot, "d"}, 3);
    const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular);
    backUp(site);
    filesystem.rename({kRoot, "file"}, {MemoryFilesystem::kTop, "away"});
    const SnapshotInfo cut = nextNight(site, calls);
    if (cut.pending == 0) return true;
    kept += SnapshotRows(site.repository, cut).lost.contains(file);
    filesystem.rename({MemoryFilesystem::kTop, "away"}, {kRoot, "file"});
    const SnapshotInfo end = nextNight(site, kAmple);
    const bool is_of_before = end.verdict == Verdict::kComplete && end.time() <= cut.time();
    EXPECT_TRUE(is_of_before || SnapshotRows(site.repository, end).copies().contains(file));
    EXPECT_EQ(SnapshotRows(site.repository, nextNight(site, kAmple)).at({"file"}), file);
    return false;
  });
  EXPECT_GT(kept, 10);
}

// The night's log takes the name away. The rescan has not seen it gone.
TEST(LongRescan, IsUnprovedIfItDropsANameThatWentAfterItsListing) {
  onSite(1, {.persistent = false, .page_entries = 64, .width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const Place name{makeFiles(filesystem, {kRoot, "d"}, 50), "0"};
    backUp(site);
    sleepFor(24h);
    Night night(site, {.begin = kAmple});
    int calls = 0;
    const SnapshotInfo first = night.run([&] {
      sleepFor(1s);
      if (night.row == "walk/tree" && ++calls == 30) filesystem.remove(name);
      if (night.row != "catch-up/names") return;
      filesystem.dropReaders(0);
      night.beginWindDown();
    });
    ASSERT_THAT(SnapshotRows(site.repository, first).lostPaths(), testing::Each("d/0"));
    const SnapshotInfo last = nextNight(site, kAmple);
    EXPECT_LE(last.time(), first.time());
    EXPECT_EQ(last.verdict, Verdict::kPartial);
    EXPECT_EQ(nextNight(site, kAmple).verdict, Verdict::kComplete);
  });
}

// The passes of a night that was cut in its last directory once took a kept name for a change.
TEST(LongRescan, ProvesAStillTreeThatHasLostADirectory) {
  forEachCut([](MemorySite& site, MemoryFilesystem& filesystem, uint64_t calls) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 3);
    makeFiles(filesystem, {kRoot, "leaves"}, 1);
    backUp(site);
    filesystem.rename({kRoot, "leaves"}, {MemoryFilesystem::kTop, "away"});
    expectCompleteRescan(site, calls, {"d"}, directory);
    return calls == 60;
  });
}

TEST(LongRescan, ProvesAStillTreeThatHasLostAPendingFile) {
  forEachCut([](MemorySite& site, MemoryFilesystem& filesystem, uint64_t calls) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 3);
    const ObjectId file = filesystem.make({kRoot, "leaves"}, FileType::kRegular, true);
    backUp(site);
    filesystem.write(file);
    leaveLargeFilesPending(site);
    filesystem.remove({kRoot, "leaves"});
    return expectCompleteRescan(site, calls, {"d"}, directory);
  });
}

TEST(LongRescan, FollowsADeepPathOnceForAllThatLiesBelowIt) {
  constexpr uint64_t kDepth = 50;
  constexpr int kLeaves = 40;
  onSite(1, kNoLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    ObjectId deepest = kRoot;
    for (uint64_t level = 0; level < kDepth; ++level) deepest = makeFiles(filesystem, {deepest, "d"}, 0);
    for (int leaf = 0; leaf < kLeaves; ++leaf) makeFiles(filesystem, {deepest, std::to_string(leaf)}, 1);
    backUp(site);
    // Each night has the calls for that path, and as many for the rest.
    int nights = 1;
    while (nextNight(site, 4 * kDepth).pending > 0 && nights < 100) ++nights;
    EXPECT_LE(nights, 10);
  });
}

TEST(LongRescan, AFullRunSavesTheFilesThatHaveChangedBehindIt) {
  onSite(1, kNoLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "d"}, 3), "0"});
    backUp(site);
    site.parameters.full = true;
    Night first(site, {.begin = kAmple});
    const SnapshotInfo cut = first.run([&] {
      sleepFor(1s);
      if (first.row == "reread") first.closeNow();
    });
    ASSERT_TRUE(readHandover(site.repository.load(cut)).rescan_progress.open);
    filesystem.write(file);
    const SnapshotInfo info = nextNight(site, kAmple);
    EXPECT_EQ(info.verdict, Verdict::kComplete);
    EXPECT_EQ(SnapshotRows(site.repository, info).records.at(file).version, filesystem.find(file)->version);
  });
}

TEST(LongRescan, HasOnlyTheRightsThatAllItsNightsHad) {
  onSite(1, kNoLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    describeAs(site, [](SourceInfo& info) { info.trust.all_xattrs = false; });
    startLongRescan(site, filesystem);
    describeAs(site, [](SourceInfo& info) { info.trust.all_xattrs = true; });
    EXPECT_FALSE(site.repository.load(nextNight(site, kAmple)).facts.trust.all_xattrs);
    EXPECT_GT(nextNight(site, 200).pending, 0);
    EXPECT_TRUE(site.repository.load(nextNight(site, kAmple)).facts.trust.all_xattrs);
  });
}

// A view that the command only picks may be older than the command. So a change that the next view has, and the first
// had not, can be older than the rescan too.
TEST(LongRescan, OverPickedViewsIsProvedByRecordsAlone) {
  for (const bool moves : {false, true}) {
    onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      describeAs(site, [](SourceInfo& info) { info.trust.versions = Trust::Versions::kFrozen; });
      const auto [behind, ahead] = startLongRescan(site, filesystem);
      filesystem.options.clock_lag = 1800;
      if (moves) filesystem.rename(ahead, {behind, "moved"});
      const SnapshotInfo info = nextNight(site, kAmple);
      EXPECT_EQ(info.verdict, moves ? Verdict::kPartial : Verdict::kComplete);
      EXPECT_EQ(SnapshotRows(site.repository, info).copies().size(), 120);
    });
  }
}

// The tree rests for three seconds before the first view, which is less than a server's clock may be behind.
Verdict endFirstBackupOfViews(bool has_our_clock, int directories, bool moves) {
  SnapshotInfo info;
  onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    describeAs(site, [&](SourceInfo& source) {
      source.trust.versions = Trust::Versions::kFrozen;
      source.made = wallClock();
      if (has_our_clock) source.clock_lag_ms = 20;
    });
    ObjectId deepest = kRoot;
    for (int level = 0; level < directories; ++level) deepest = makeFiles(filesystem, {deepest, "d"}, 40 / directories);
    sleepFor(3s);
    EXPECT_GT(Night(site, {.begin = 30}).run([] {}).pending, 0);
    if (moves) filesystem.rename({deepest, "0"}, {kRoot, "moved"});
    info = nextNight(site, kAmple);
  });
  return info.verdict;
}

TEST(LongRescan, ProvesAFirstBackupWhoseTreeChangedJustBeforeItsFirstView) {
  for (const bool moves : {false, true}) {
    const Verdict expected = moves ? Verdict::kPartial : Verdict::kComplete;
    EXPECT_EQ(endFirstBackupOfViews(/*has_our_clock=*/false, 1, moves), expected) << "by the first night's records";
    EXPECT_EQ(endFirstBackupOfViews(/*has_our_clock=*/true, 20, moves), expected) << "by the clock";
  }
}

}  // namespace
}  // namespace sheaf
