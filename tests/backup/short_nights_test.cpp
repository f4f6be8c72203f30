// What nights that are all too short must still get done.

#include "backup/night.h"

namespace sheaf {
namespace {

ObjectId makeLarge(MemoryFilesystem& filesystem, const Place& place, uint64_t chunks) {
  const ObjectId id = filesystem.make(place, FileType::kRegular, true);
  const_cast<MemoryFilesystem::Object*>(filesystem.find(id))->attributes.size = chunks * kChunkBytes;
  return id;
}

TEST(ShortNights, TheRollingRescanGoesOnAndMakesNothingPending) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    for (int directory = 0; directory < 200; ++directory) makeFiles(filesystem, {kRoot, std::to_string(directory)}, 3);
    site.parameters.rescan_seconds = 7 * 86400;
    const Time first_look = *site.repository.load(backUp(site).info).facts.oldest_review;
    sleepFor(72h);
    SnapshotInfo info;
    for (int night = 0; night < 14; ++night) {
      sleepFor(24h);
      info = Night(site, {.begin = 300}).run([] {});
      EXPECT_EQ(info.verdict, Verdict::kComplete);
    }
    EXPECT_GT(site.repository.load(info).facts.oldest_review, first_look);
  });
}

void makeDirectories(MemorySite& site) {
  for (int directory = 0; directory < 40; ++directory)
    makeFiles(site.filesystem, {kRoot, std::to_string(directory)}, 3);
  site.parameters.rescan_seconds = 7 * 86400;
  sleepFor(1h);
}

TEST(ShortNights, ARollingRescanThatIsLateLeavesTheTreeUnprovedUntilItHasTime) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem&) {
    makeDirectories(site);
    backUp(site);
    for (int day = 1; day <= 16; ++day) {
      sleepFor(24h - 1min);
      const SnapshotInfo info = Night(site, {.begin = 0}).run([] {});
      EXPECT_EQ(info.verdict, day <= 14 ? Verdict::kComplete : Verdict::kPartial) << day;
      EXPECT_EQ(site.repository.load(info).facts.rescan_is_late, day > 14);
      EXPECT_TRUE(info.isErrorFree());
    }
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

TEST(ShortNights, TheRollingRescanCountsFromTheEndOfALongFirstRunOrRescan) {
  onSite(1, {.page_entries = 64, .width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeDirectories(site);
    for (int look = 0; look < 2; ++look) {
      int weeks = 0;
      for (; Night(site, {.begin = 80}).run([] {}).pending > 0; ++weeks) sleepFor(7 * 24h);
      ASSERT_GT(weeks, 2);
      sleepFor(24h);
      EXPECT_EQ(Night(site, {.begin = 0}).run([] {}).verdict, Verdict::kComplete);
      sleepFor(14 * 24h);
      EXPECT_EQ(Night(site, {.begin = 0}).run([] {}).verdict, Verdict::kPartial);
      filesystem.dropReaders(0);
    }
  });
}

TEST(ShortNights, ARescanThatIsCutShortIsNoLook) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "d"}, 30);
    const std::optional<Time> look = site.repository.load(backUp(site).info).facts.oldest_review;
    sleepFor(24h);
    EXPECT_EQ(site.repository.load(Night(site, {.begin = 5}).run([] {})).facts.oldest_review, look);
  });
}

TEST(ShortNights, HugeFilesThatChangeDailyKeepNoOtherWaiting) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    std::vector<ObjectId> busy;
    for (const char* user : {"a", "b", "c", "d", "e", "f"})
      busy.push_back(makeLarge(filesystem, {makeFiles(filesystem, {kRoot, user}, 0), "huge"}, 200));
    const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
    const auto night = [&] {
      sleepFor(24h);
      for (const ObjectId id : busy) filesystem.write(id);
      return Night(site, {.begin = 100}).run([] {});
    };
    for (int waited = 0; waited < 20; ++waited) night();
    const ObjectId quiet = makeLarge(filesystem, {home, "result"}, 6);
    EXPECT_TRUE(SnapshotRows(site.repository, night()).contents.contains(quiet));
  });
}

TEST(ShortNights, ADropIntoASavedDirectoryWaitsBehindOtherUsersEdits) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId early = makeFiles(filesystem, {kRoot, "early"}, 0);
    const ObjectId shared = makeFiles(filesystem, {kRoot, "shared"}, 1);
    const ObjectId late = makeFiles(filesystem, {kRoot, "late"}, 0);
    backUp(site);
    for (int file = 1; file < 2000; ++file) filesystem.make({shared, std::to_string(file)}, FileType::kRegular);
    const std::set edits{filesystem.make({early, "f"}, FileType::kRegular),
                         filesystem.make({late, "f"}, FileType::kRegular)};
    const SnapshotRows rows(site.repository, Night(site, {.begin = 800}).run([] {}));
    for (const ObjectId id : edits) EXPECT_TRUE(rows.contents.contains(id));
    backUp(site);
  });
}

TEST(ShortNights, OneThatHasDroppedNothingSupersedesItsPredecessor) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    backUp(site);
    makeFiles(filesystem, {kRoot, "drop"}, 2000);
    for (int night = 0; night < 2; ++night) {
      const SnapshotInfo info = Night(site, {.begin = 100}).run([] {});
      EXPECT_EQ(info.verdict, Verdict::kIncomplete);
      EXPECT_TRUE(info.supersedes);
    }
  });
}

// As when `mv` copies it, or where ids go by path.
TEST(ShortNights, AFileThatComesBackPendingUnderANewIdKeepsThePredecessor) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeLarge(filesystem, {kRoot, "old"}, 200);
    backUp(site);
    filesystem.remove({kRoot, "old"});
    makeLarge(filesystem, {kRoot, "new"}, 200);
    sleepFor(24h);
    const SnapshotInfo info = Night(site, {.begin = 100}).run([] {});
    EXPECT_EQ(info.verdict, Verdict::kIncomplete);
    EXPECT_FALSE(SnapshotRows(site.repository, info).names.contains({kRoot, "old"}));
    EXPECT_FALSE(info.supersedes);
  });
}

TEST(ShortNights, WithIdsByPathARotatedFileKeepsThePredecessor) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kByPath);
    makeLarge(filesystem, {kRoot, "log"}, 200);
    ASSERT_EQ(site.backUp().info.verdict, Verdict::kComplete);
    filesystem.rename({kRoot, "log"}, {kRoot, "log.1"});
    filesystem.make({kRoot, "log"}, FileType::kRegular);
    sleepFor(24h);
    const SnapshotInfo info = Night(site, {.begin = 100}).run([] {});
    EXPECT_EQ(info.verdict, Verdict::kIncomplete);
    EXPECT_FALSE(info.supersedes);
  });
}

}  // namespace
}  // namespace sheaf
