// Nights with a deadline, on a source whose lasting log has gaps.

#include "backup/night.h"
#include "backup/night/long_rescan.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kLog{.page_entries = 64, .width = 1};

TEST(Gaps, ARescanEndsThoughEachDayHasOne) {
  onSite(1, kLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    std::set<ObjectId> files;
    for (int directory = 0; directory < 40; ++directory)
      files.insert(filesystem.at({makeFiles(filesystem, {kRoot, std::to_string(directory)}, 3), "0"}));
    backUp(site);
    for (const ObjectId id : files) filesystem.write(id);
    SnapshotInfo info;
    int nights = 0;
    do {
      ASSERT_LT(++nights, 12);
      filesystem.dropReaders(0);
      sleepFor(24h);
      info = Night(site, {.begin = 100}).run([] { sleepFor(1s); });
    } while (info.pending > 0);
    EXPECT_EQ(info.verdict, Verdict::kComplete);
    const SnapshotRows rows(site.repository, info);
    for (const ObjectId id : files) EXPECT_EQ(rows.records.at(id).version, filesystem.find(id)->version);
    // The log is used again, once a rescan has come through with it.
    backUp(site);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

TEST(Gaps, ALookThatDoesWithoutTheLogKeepsItShort) {
  onSite(1, kLog, [](MemorySite& site, MemoryFilesystem& filesystem) {
    for (int directory = 0; directory < 40; ++directory) makeFiles(filesystem, {kRoot, std::to_string(directory)}, 3);
    backUp(site);
    for (int night = 0; night < 3; ++night) {
      filesystem.dropReaders(0);
      Night(site, {.begin = 100}).run([] {});
    }
    makeFiles(filesystem, {kRoot, "new"}, 10);
    EXPECT_TRUE(readHandover(site.repository.load(Night(site, {.begin = 100}).run([] {}))).rescan_progress.open);
    for (const MemoryFilesystem::Log& log : filesystem.logs)
      EXPECT_EQ(log.readers.at(site.parameters.reader), log.records.size());
  });
}

// The gap comes after each number of calls, and the night closes soon after it.
TEST(Gaps, ANightKeepsAllThatItHasRead) {
  for (const bool first : {true, false}) {
    bool came = true;
    for (uint64_t gap = 0; came && !HasFailure(); ++gap) {
      onSite(gap, kLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        if (!first) backUp(site);
        for (const char* name : {"a", "b", "c", "d"}) makeFiles(filesystem, {kRoot, name}, 10);
        uint64_t calls = 0;
        Night night(site, {.begin = gap + 30});
        const SnapshotInfo info = night.run([&] {
          if (calls++ == gap) filesystem.dropReaders(0);
        });
        came = calls > gap;
        EXPECT_GE(SnapshotRows(site.repository, info).contents.size(), counter(night.counters, "files_read"));
        backUp(site);
      });
    }
  }
}

// The walk misses it, and leaves it to the log.
TEST(Gaps, ANightKeepsADirectoryThatHasMovedBehindItsWalk) {
  for (const char* from : {"a", "b"}) {
    bool moved = true;
    for (uint64_t move = 0; moved && !HasFailure(); ++move) {
      onSite(move, kLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        for (const char* name : {"a", "b"}) makeFiles(filesystem, {kRoot, name}, 2);
        const Place place{filesystem.at({kRoot, from}), "project"};
        const ObjectId file = filesystem.at({makeFiles(filesystem, place, 1), "0"});
        backUp(site);
        site.parameters.rescan = true;
        uint64_t calls = 0;
        Night night(site, {.begin = 100'000});
        moved = false;
        const SnapshotInfo info = night.run([&] {
          if (night.row.starts_with("walk") && calls++ == move)
            moved = filesystem.rename(place, {filesystem.at({kRoot, *from == 'a' ? "b" : "a"}), "moved"});
          if (!night.row.starts_with("catch-up")) return;
          filesystem.dropReaders(0);
          night.closeNow();
        });
        EXPECT_TRUE(SnapshotRows(site.repository, info).copies().contains(file));
      });
    }
  }
}

// One lookup sees the inner directory in the outer, and a later one the outer in the inner. No record tells why.
TEST(Gaps, TwoDirectoriesThatChangePlacesWithoutRecordsCloseNoCycle) {
  for (int call = 0; call < 30; ++call) {
    onSite(1, {.width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId outer = makeFiles(filesystem, {kRoot, "outer"}, 1);
      const ObjectId inner = makeFiles(filesystem, {outer, "inner"}, 1);
      const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
      filesystem.rename({kRoot, "outer"}, {home, "outer"});
      backUp(site);
      filesystem.make({inner, "outer"}, FileType::kRegular);
      filesystem.remove({inner, "outer"});
      for (const Place& place : {Place{home, "outer"}, Place{outer, "inner"}}) {
        filesystem.rename(place, {kRoot, "away"});
        filesystem.rename({kRoot, "away"}, place);
      }
      site.parameters.has_deadline = true;
      beforeRow(site, "catch-up/names", [&] {
        filesystem.before_call = [&, left = call](std::string_view) mutable {
          if (left-- != 0) return;
          filesystem.rename({outer, "inner"}, {kRoot, "inner"});
          filesystem.rename({home, "outer"}, {inner, "outer"});
          filesystem.dropReaders(0);
        };
      });
      EXPECT_EQ(site.backUp().broken, "") << call;
      filesystem.before_call = [](std::string_view) {};
      backUp(site);
    });
  }
}

}  // namespace
}  // namespace sheaf
