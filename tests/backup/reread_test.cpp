// Nights of --full, and runs that have to walk again.

#include "backup/night.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

std::set<PackId> packsOf(MemorySite& site, const SnapshotInfo& info) {
  SegmentCache cache(*site.store, site.repository.sealer());
  TableReader objects(cache, site.repository.load(info).tables[kObjectsTable]);
  std::set<PackId> packs;
  for (Cursor rows = objects.scan({}); rows.row(); rows.next()) {
    const ObjectPart part = parseObjectKey(rows.row()->key).part;
    const ContentRef content = part == ObjectPart::kRecord  ? decodeRecord(rows.row()->value).content
                               : part == ObjectPart::kChunk ? decode<Chunk>(rows.row()->value).content
                                                            : ContentRef{};
    if (content.size > 0) packs.insert(content.pack);
  }
  return packs;
}

TEST(Full, StoresAgainWhatHasPassedThroughLost) {
  int met = 0;
  for (uint64_t calls = 4; calls < 40; calls += 2) {
    onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      filesystem.make({makeFiles(filesystem, {kRoot, "a"}, 3), "large"}, FileType::kRegular, true);
      const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "b"}, 3), "deep"}, 3);
      const SnapshotInfo first = backUp(site).info;
      filesystem.rename({kRoot, "a"}, {deep, "a"});
      sleepFor(1h);
      site.parameters.full = true;
      SnapshotInfo info = Night(site, {.begin = calls, .hurry = calls}).run([] {});
      met += SnapshotRows(site.repository, info).lost.empty() ? 0 : 1;
      site.parameters.full = false;
      for (int night = 0; night < 3; ++night) info = Night(site, {}).run([] {});
      EXPECT_EQ(info.verdict, Verdict::kComplete);
      for (const PackId& pack : packsOf(site, first)) EXPECT_FALSE(packsOf(site, info).contains(pack)) << calls;
    });
  }
  EXPECT_GT(met, 0);
}

TEST(Full, ShortNightsKeepEveryCopyUntilAllIsStoredAgain) {
  for (const bool logged : {true, false}) {
    onSite(1, {.logged = logged, .page_entries = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      if (!logged) mount(site, Trust::Ids::kStable);
      for (const char* name : {"a", "b", "c"})
        filesystem.make({makeFiles(filesystem, {kRoot, name}, 6), "large"}, FileType::kRegular, true);
      const SnapshotInfo first = backUp(site).info;
      const SnapshotRows before(site.repository, first);
      filesystem.chgrp(before.at({"a", "0"}));
      site.parameters.full = true;
      SnapshotInfo info{.verdict = Verdict::kIncomplete};
      int nights = 0;
      for (; info.verdict == Verdict::kIncomplete; ++nights) {
        ASSERT_LT(nights, 40);
        info = Night(site, {.begin = 8U + 12 * nights}).run([] {});
        EXPECT_EQ(SnapshotRows(site.repository, info).contents, before.contents);
      }
      EXPECT_GT(nights, 2);
      for (const PackId& pack : packsOf(site, first)) EXPECT_FALSE(packsOf(site, info).contains(pack));
    });
  }
}

TEST(Full, ANewGroupDoesNotEndTheReadingOfALargeFile) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "large"}, FileType::kRegular, true);
    const_cast<MemoryFilesystem::Object*>(filesystem.find(file))->attributes.size = 40 * kChunkBytes;
    const SnapshotInfo first = backUp(site).info;
    site.parameters.full = true;
    ASSERT_TRUE(SnapshotRows(site.repository, Night(site, {.begin = 25}).run([] {})).records.at(file).unfinished);
    filesystem.chgrp(file);
    const SnapshotInfo last = backUp(site).info;
    for (const PackId& pack : packsOf(site, first)) EXPECT_FALSE(packsOf(site, last).contains(pack));
  });
}

TEST(Full, WhatCannotBeReadOrSeenKeepsItsCopy) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const std::set failing{makeFiles(filesystem, {kRoot, "closed"}, 1),
                           filesystem.make({kRoot, "f"}, FileType::kRegular)};
    const ObjectId covered = makeFiles(filesystem, {kRoot, "covered"}, 1);
    makeFiles(filesystem, {kRoot, "open"}, 2);
    const SnapshotRows before(site.repository, backUp(site).info);
    filesystem.failing = [&](ObjectId id) { return failing.contains(id); };
    filesystem.covered = {covered};
    site.parameters.full = true;
    const MemorySite::Night night = backUp(site, Verdict::kPartial);
    EXPECT_EQ(night.info.mode, BackupMode::kFull);
    EXPECT_EQ(counter(night.counters, "files_read"), 2);
    EXPECT_EQ(SnapshotRows(site.repository, night.info).contents, before.contents);
  });
}

TEST(Full, NeedsNothingOfADamagedCatalog) {
  onSite(1, {.page_entries = 4096, .width = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "d"}, 3000);
    backUp(site);
    const std::vector<std::string> keys = listKeys(*site.store, "segments/");
    ASSERT_FALSE(keys.empty());
    site.store->remove(keys);
    site.parameters.full = true;
    EXPECT_EQ(backUp(site).info.files, 3000);
  });
}

TEST(Resumed, ARunThatLosesItsLogAndThenClosesKeepsWhatItHadSaved) {
  onSite(1, {.persistent = false, .lists_ids = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    for (const char* name : {"a", "b", "c", "d"}) makeFiles(filesystem, {kRoot, name}, 5);
    std::set<ObjectId> read;
    Night night(site, {.begin = 1000});
    filesystem.failing = [&](ObjectId id) {
      const bool again = !read.insert(id).second;
      // The gap shows at the first cut, and the second walk closes at its first call.
      if (read.size() == 20) filesystem.dropReaders(0);
      if (again && id == kRoot && read.size() == 25) night.closeNow();
      return false;
    };
    const SnapshotInfo info = night.run([] {});
    EXPECT_EQ(info.verdict, Verdict::kIncomplete);
    EXPECT_EQ(info.files, 20);
    filesystem.failing = [](ObjectId) { return false; };
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 0);
  });
}

TEST(ReusedId, ADirectoryThatBecomesAFileLosesItsEntries) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId id = makeFiles(filesystem, {kRoot, "d"}, 2);
    const ObjectId file = filesystem.make({kRoot, "f"}, FileType::kRegular);
    backUp(site);
    for (const char* name : {"0", "1"}) filesystem.remove({id, name});
    // As on a filesystem that has been put back in time.
    const_cast<MemoryFilesystem::Object*>(filesystem.find(id))->attributes = filesystem.find(file)->attributes;
    filesystem.chmod(id, 0755);  // so the filesystem learns of these rights
    EXPECT_EQ(backUp(site).info.files, 2);
  });
}

TEST(Reread, AFullRunGoesOnLeavingOutstandingWhatAnErrorHasHidden) {
  for (unsigned each = 0; each < 4; ++each) {
    onSite(each, {.logged = each < 2}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId lab = makeFiles(filesystem, {kRoot, "lab"}, 3);
      makeFiles(filesystem, {lab, "below"}, 3);
      makeFiles(filesystem, {kRoot, "other"}, 3);
      sleepFor(1h);
      const uint64_t bytes = counter(backUp(site).counters, "bytes_read");
      const ObjectId broken = each % 2 == 0 ? lab : filesystem.at({lab, "0"});
      filesystem.failing = [&](ObjectId id) { return id == broken && site.parameters.full; };
      site.parameters.full = true;
      uint64_t read = counter(backUp(site, Verdict::kPartial).counters, "bytes_read");
      site.parameters.full = false;
      const MemorySite::Night night = backUp(site);
      read += counter(night.counters, "bytes_read");
      EXPECT_EQ(read, bytes);
      EXPECT_EQ(readHandover(site.repository.load(night.info)).reread_until, 0);
    });
  }
}

}  // namespace
}  // namespace sheaf
