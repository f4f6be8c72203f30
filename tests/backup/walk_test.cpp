#include "backup/fixture.h"

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Listings : public testing::TestWithParam<Cookies::Kind> {
 protected:
  static MemoryFilesystem::Options options() { return {.cookies = GetParam(), .page_entries = 4096, .width = 64}; }
};

INSTANTIATE_TEST_SUITE_P(Cookies, Listings, testing::Values(Cookies::kComputed, Cookies::kSaved, Cookies::kStream));

TEST_P(Listings, ABigDirectoryIsReadOnce) {
  onSite(1, options(), [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "big"}, 9000);
    const auto night = backUp(site);
    EXPECT_EQ(night.info.files, 9000);
    EXPECT_EQ(counter(night.counters, "files_read"), 9000);
  });
}

// Long names make a listing too large for memory with few entries.
TEST_P(Listings, AHugeDirectoryIsRescannedThroughATable) {
  onSite(2, options(), [](MemorySite& site, MemoryFilesystem& filesystem) {
    constexpr size_t kNameBytes = 4000;
    const ObjectId huge = makeFiles(filesystem, {kRoot, "huge"}, 5000, kNameBytes);
    backUp(site);
    for (const int file : {0, 1717, 3999}) filesystem.remove({huge, fmt::format("{:0{}}", file, kNameBytes)});
    filesystem.make({huge, "new"}, FileType::kRegular);
    site.parameters.rescan = true;
    bool spilled = false;
    site.before_stage = [&](const Stage& stage) { spilled |= hasRows(stage.tables, inputOf(kSeenTable)); };
    const auto night = backUp(site);
    EXPECT_TRUE(spilled);
    EXPECT_EQ(night.info.files, 4998);
    EXPECT_EQ(counter(night.counters, "files_read"), 1);
  });
}

TEST_P(Listings, AFailedListingIsPartialAndDeletesNothing) {
  for (const bool logged : {true, false}) {
    MemoryFilesystem::Options unlogged = options();
    unlogged.logged = logged;
    onSite(3, unlogged, [](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 5);
      backUp(site);
      filesystem.remove({directory, "0"});
      filesystem.write(filesystem.at({directory, "1"}));
      filesystem.failing = [&](ObjectId id) { return id == directory; };
      site.parameters.rescan = true;
      const auto failed = backUp(site, Verdict::kPartial);
      EXPECT_EQ(failed.info.files, 5);
      EXPECT_THAT(reasons(site, failed), testing::Contains(Note::kUnlisted));

      site.parameters.rescan = false;
      backUp(site, Verdict::kPartial);
      filesystem.failing = [](ObjectId) { return false; };
      EXPECT_EQ(backUp(site).info.files, 4);
    });
  }
}

TEST(Walk, AFileWithSeveralLinksIsReadOnce) {
  onSite(4, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular);
    for (const char* name : {"a", "b", "c"}) filesystem.link(file, {makeFiles(filesystem, {kRoot, name}, 0), "link"});
    const auto night = backUp(site);
    EXPECT_EQ(night.info.files, 4);
    EXPECT_EQ(counter(night.counters, "files_read"), 1);
  });
}

TEST(Walk, ABusyFileKeepsItsLastGoodVersionUntilItIsQuiet) {
  onSite(5, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular, true);
    const Contents good = SnapshotRows(site.repository, backUp(site).info).contents.at(file);
    filesystem.write(file);
    filesystem.before_call = [&](std::string_view call) { call == "read" ? filesystem.write(file) : void(); };
    const auto busy = backUp(site);
    const SnapshotRows rows(site.repository, busy.info);
    EXPECT_TRUE(rows.records.at(file).old);
    EXPECT_EQ(rows.contents.at(file), good);
    EXPECT_THAT(reasons(site, busy), ElementsAre(Note::kBusy));
    EXPECT_EQ(busy.info.skipped_bytes, filesystem.find(file)->attributes.size);

    filesystem.before_call = [](std::string_view) {};
    EXPECT_THAT(reasons(site, backUp(site)), IsEmpty());
  });
}

TEST(Walk, OnlyTheChunksOfTheRecordsAttemptStay) {
  onSite(6, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular, true);
    int reads = 0;
    filesystem.before_call = [&](std::string_view call) {
      if (call == "read" && ++reads % 7 == 2) filesystem.write(file);
    };
    for (int night = 0; night < 4; ++night) {
      filesystem.write(file);
      Snapshot snapshot = site.repository.load(backUp(site).info);
      SegmentCache cache(*site.store, site.repository.sealer());
      TableReader objects(cache, snapshot.tables[kObjectsTable]);
      std::set<uint64_t> attempts;
      for (Cursor rows = objects.scan({chunkKey(file, 0, 0), listedKey(file, 0, 0)}); rows.row(); rows.next()) {
        attempts.insert(parseObjectKey(rows.row()->key).first);
      }
      EXPECT_THAT(attempts, ElementsAre(decodeRecord(*objects.get(recordKey(file))).attempt));
    }
  });
}

// Moves a subtree of 200 files from one of 20 directories to another before every call.
void expectMoverReadOnce(uint64_t seed, BackupMode mode) {
  onSite(seed, {.page_entries = 64, .width = 2, .lists_ids = false},
         [&](MemorySite& site, MemoryFilesystem& filesystem) {
           if (mode != BackupMode::kFull) backUp(site);
           site.parameters.rescan = mode == BackupMode::kRescan;
           const ObjectId top = filesystem.make({kRoot, "top"}, FileType::kDirectory);
           std::vector<ObjectId> homes(20);
           for (size_t i = 0; i < homes.size(); ++i) homes[i] = makeFiles(filesystem, {top, std::to_string(i)}, 1);
           Place place{homes[0], "mover"};
           const ObjectId mover = filesystem.make(place, FileType::kDirectory);
           for (int i = 0; i < 10; ++i) makeFiles(filesystem, {mover, std::to_string(i)}, 20);
           sleepFor(1min);
           filesystem.before_call = [&](std::string_view) {
             const Place next{homes[filesystem.random() % 4], "mover"};
             if (next != place && filesystem.rename(place, next)) place = next;
           };
           const auto night = backUp(site);
           EXPECT_EQ(night.info.files, 220);
           EXPECT_EQ(counter(night.counters, "files_read"), 220);
         });
}

TEST(Walk, ASubtreeThatKeepsMovingIsReadOnce) {
  for (uint64_t seed = 0; seed < 40; ++seed) expectMoverReadOnce(seed, BackupMode::kFull);
}

TEST(Walk, ASubtreeThatKeepsMovingIsReadOnceByARescan) {
  for (uint64_t seed = 0; seed < 40; ++seed) expectMoverReadOnce(seed, BackupMode::kRescan);
}

TEST(Walk, ASubtreeThatKeepsMovingIsReadOnceByTheCatchUp) {
  for (uint64_t seed = 0; seed < 40; ++seed) expectMoverReadOnce(seed, BackupMode::kLog);
}

TEST(Walk, OnlyALongWalkOfABusySourceSpreadsFurther) {
  const auto rounds = [](Duration listing) {
    uint32_t most = 0;
    onSite(1, {.page_entries = 128, .width = 16}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId busy = filesystem.make({kRoot, "busy"}, FileType::kRegular);
      for (int i = 0; i < 72; ++i) {
        const ObjectId upper = filesystem.make({kRoot, std::to_string(i)}, FileType::kDirectory);
        for (int j = 0; j < 72; ++j) {
          ObjectId id = filesystem.make({upper, std::to_string(j)}, FileType::kDirectory);
          for (int depth = 0; depth < 2; ++depth) id = filesystem.make({id, "below"}, FileType::kDirectory);
        }
      }
      sleepFor(1min);
      filesystem.before_call = [&](std::string_view call) {
        if (call == "list") sleepFor(listing);
      };
      site.before_stage = [&](const Stage& stage) {
        if (most == 0) filesystem.write(busy);
        most = std::max(most, decode<BackupState>(stage.state).rounds.count);
      };
      EXPECT_EQ(backUp(site).info.directories, 72 + 3 * 72 * 72);
    });
    return most;
  };
  EXPECT_EQ(rounds(1ms), 2);
  EXPECT_EQ(rounds(1s), 3);
}

// A subtree three levels down moves into the root once the walk has read some other files.
TEST(Walk, ABusySourceHasItsUpperLevelsTakenFirst) {
  for (int victim = 0; victim < 6; ++victim) {
    onSite(victim, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId busy = filesystem.make({kRoot, "busy"}, FileType::kRegular);
      std::vector<Place> subtrees;
      for (int i = 0; i < 6; ++i) {
        const ObjectId upper = filesystem.make({kRoot, std::to_string(i)}, FileType::kDirectory);
        subtrees.push_back({filesystem.make({upper, "middle"}, FileType::kDirectory), "subtree"});
        makeFiles(filesystem, {filesystem.make(subtrees.back(), FileType::kDirectory), "files"}, 50);
      }
      sleepFor(1min);
      int calls = 0;
      filesystem.before_call = [&](std::string_view) {
        filesystem.chgrp(busy);
        if (++calls == 150) filesystem.rename(subtrees[victim], {kRoot, "moved"});
      };
      uint64_t walked = 0;
      site.before_stage = [&](const Stage& stage) {
        if (stage.name == "reading logs" && walked == 0) walked = counter(stage.counters, "files");
      };
      backUp(site);
      EXPECT_EQ(walked, 301);
    });
  }
}

TEST(Walk, AnUnreadableFileIsPartialUntilItCanBeRead) {
  onSite(7, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "d"}, 3), "1"});
    filesystem.failing = [&](ObjectId id) { return id == file; };
    for (int night = 0; night < 2; ++night) {
      const SnapshotInfo info = backUp(site, Verdict::kPartial).info;
      EXPECT_EQ(info.files, 2);
      EXPECT_EQ(info.errors, 1);
    }
    filesystem.failing = [](ObjectId) { return false; };
    EXPECT_EQ(backUp(site).info.files, 3);
  });
}

TEST(Walk, AnotherFilesystemIsRefusedUnlessAccepted) {
  onSite(8, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    backUp(site);
    site.parameters.identity = filesystem.options.identity = "another";
    site.parameters.full = true;
    EXPECT_THROW(site.backUp(), Error);
    site.parameters.accept_change = true;
    site.parameters.full = false;
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kFull);
  });
}

}  // namespace
}  // namespace sheaf
