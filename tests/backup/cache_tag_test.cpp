// Cache tags on nights from a log.

#include "backup/night.h"
#include "browse/projects.h"
#include "exclude/exclude.h"

namespace sheaf {
namespace {

// Every new file holds a tag, but only its name makes it one.
constexpr MemoryFilesystem::Options kTags{.page_entries = 64, .tag_share = 1};

Attributes& attributesOf(MemoryFilesystem& filesystem, ObjectId id) {
  return const_cast<MemoryFilesystem::Object*>(filesystem.find(id))->attributes;
}

TEST(CacheTag, OneThatTakesSavedFilesOutIsListed) {
  onSite(1, kTags, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 3);
    backUp(site);
    filesystem.make({directory, Bytes(kCacheTagName)}, FileType::kRegular);
    const MemorySite::Night night = backUp(site);
    EXPECT_EQ(night.info.mode, BackupMode::kLog);
    EXPECT_THAT(reasons(site, night), testing::ElementsAre(Note::kHidden));
  });
}

TEST(CacheTag, LeavesItsProjectSaved) {
  for (const bool logged : {false, true}) {
    onSite(1, {.logged = logged, .page_entries = 64, .tag_share = 1}, [](MemorySite& site, MemoryFilesystem& fs) {
      const ObjectId project = makeFiles(fs, {kRoot, "p"}, 3);
      backUp(site);
      fs.make({project, Bytes(kCacheTagName)}, FileType::kRegular);
      sleepFor(24h);
      const SnapshotInfo info = Night(site, {}).run([] {});
      const ProjectRow row = projectNamed(readProjects(site.repository, info), "p").row;
      EXPECT_EQ(info.skipped, 1);
      EXPECT_EQ(stateOf(row), ProjectState::kProved);
      EXPECT_EQ(row.saved, info.time());
    });
  }
}

TEST(CacheTag, StopsCountingWhenItsDirectoryGetsAnotherOwner) {
  onSite(1, kTags, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 3);
    const ObjectId tag = filesystem.make({directory, Bytes(kCacheTagName)}, FileType::kRegular);
    attributesOf(filesystem, directory).uid = attributesOf(filesystem, tag).uid = 1001;
    EXPECT_EQ(site.backUp().info.files, 1);
    attributesOf(filesystem, directory).uid = 1002;
    filesystem.chgrp(directory);
    EXPECT_EQ(site.backUp().info.files, 4);
  });
}

TEST(CacheTag, CountsOnNightsThatClose) {
  int closed_after = 0;
  for (uint64_t calls = 0; calls < 150; ++calls) {
    onSite(calls, kTags, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      backUp(site);
      const ObjectId cache = makeFiles(filesystem, {kRoot, "cache"}, 3);
      const ObjectId tag = filesystem.make({cache, Bytes(kCacheTagName)}, FileType::kRegular);
      attributesOf(filesystem, filesystem.make({kRoot, "large"}, FileType::kRegular)).size = 20 * kChunkBytes;
      sleepFor(1h);
      const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
      const SnapshotRows rows(site.repository, info);
      if (!rows.contents.contains(tag)) return;
      closed_after += info.verdict == Verdict::kIncomplete;
      EXPECT_FALSE(rows.at({"cache", "0"}));
    });
  }
  EXPECT_GT(closed_after, 0);
}

TEST(RestoreStaging, IsListedEveryNight) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, ".sheaf-0123456789abcdef"}, 1);
    for (int night = 0; night < 3; ++night)
      EXPECT_THAT(reasons(site, site.backUp()), testing::ElementsAre(Note::kHidden));
  });
}

}  // namespace
}  // namespace sheaf
