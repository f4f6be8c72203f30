#include "backup/fixture.h"
#include "backup/run/planner.h"

namespace sheaf {
namespace {

MemoryFilesystem::Options drawOptions(uint64_t seed, bool logged) {
  return {.large_share = 0.1,
          .logged = logged,
          .cookies = static_cast<Cookies::Kind>(seed % 3),
          .page_entries = 1 + seed % 2,
          .lists_ids = seed % 5 < 3};
}

TEST(Rescan, ReadsNothingOfARenamedDirectory) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 20);
    filesystem.make({directory, "large"}, FileType::kRegular, true);
    backUp(site);
    filesystem.rename({kRoot, "a"}, {makeFiles(filesystem, {kRoot, "b"}, 0), "c"});
    const auto night = backUp(site);
    EXPECT_EQ(night.info.mode, BackupMode::kRescan);
    EXPECT_EQ(counter(night.counters, "bytes_read"), 0);
  });
}

TEST(Night, ReadsNothingOfADirectoryThatMovedIntoANewOneWhateverTheServersClock) {
  for (const int64_t lag : {-1'000'000, 150, 1'000'000}) {
    onSite(1, {.clock_lag = lag}, [](MemorySite& site, MemoryFilesystem& filesystem) {
      makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "a"}, 20), "below"}, 20);
      backUp(site);
      const ObjectId fresh = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "new"}, 0), "newer"}, 0);
      filesystem.rename({kRoot, "a"}, {fresh, "a"});
      const auto night = backUp(site);
      EXPECT_EQ(night.info.mode, BackupMode::kLog);
      EXPECT_EQ(counter(night.counters, "files_read"), 0);
    });
  }
}

TEST(Rescan, WritesNoRowWithoutAChange) {
  onSite(2, {.large_share = 0.1, .logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    change(filesystem, kGrowingMix, 300);
    const Snapshot full = site.repository.load(backUp(site).info);
    const Snapshot night = site.repository.load(backUp(site).info);
    for (const auto& [id, table] : night.tables) {
      if (id == kProjectsTable) continue;  // each has tonight's time
      for (const Segment& segment : table) EXPECT_LE(segment.max_stamp, full.stamp);
    }
  });
}

TEST(Rescan, FollowsChangedExcludes) {
  onSite(3, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "a"}, 2), "b"}, 3);
    EXPECT_EQ(backUp(site).info.files, 5);
    site.parameters.excludes = {"/a/b", "0"};
    const auto fewer = backUp(site);
    EXPECT_EQ(fewer.info.mode, BackupMode::kRescan);
    EXPECT_EQ(fewer.info.files, 1);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
    site.parameters.excludes = {};
    EXPECT_EQ(backUp(site).info.files, 5);
  });
}

TEST(Rescan, AGapDuringAFullRunCostsNoSecondRead) {
  onSite(4, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    filesystem.make({makeFiles(filesystem, {kRoot, "a"}, 9), "large"}, FileType::kRegular, true);
    int walks = 0;
    site.before_stage = [&](const Stage& stage) {
      if (stage.name == "walk" && ++walks == 1) filesystem.dropReaders(0);
    };
    const auto night = backUp(site);
    EXPECT_EQ(night.info.proof, Proof::kLog);
    EXPECT_THAT(site.repository.load(night.info).facts.rescan_reason, testing::HasSubstr("gap"));
    EXPECT_EQ(counter(night.counters, "files"), 10);
    EXPECT_EQ(counter(night.counters, "files_read"), 10);
  });
}

TEST(Rescan, ARunThatGivesUpItsLogUnderChurnDoublesNoName) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    onSite(seed, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
      change(filesystem, kGrowingMix, 80);
      backUp(site);
      std::map<ObjectId, size_t> links_before;
      for (const auto& [id, object] : filesystem.objects()) links_before[id] = object.places.size();
      int changes = 0;
      site.before_stage = [&](const Stage&) { filesystem.dropReaders(0); };
      site.parameters.rescan = true;
      filesystem.before_call = [&](std::string_view) {
        yield();
        if (filesystem.random() % 4 == 0 && ++changes < 300)
          filesystem.change({.create = 1, .mkdir = 1, .rename = 6, .remove = 1});
      };
      const MemorySite::Night night = site.backUp();
      EXPECT_EQ(night.info.proof, Proof::kRelisting);
      EXPECT_THAT(night.broken, testing::Not(testing::HasSubstr("seal")));
      for (const auto& [id, places] : SnapshotRows(site.repository, night.info).backlinks) {
        EXPECT_LE(places.size(), std::max(links_before[id], size_t{1})) << id.low;
      }
    });
  }
}

TEST(Rescan, AfterAGapTheRowsOfTheWalkBeforeAreCheapToLookUp) {
  onSite(4, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "a"}, 3);
    for (int night = 0; night < 7; ++night) {
      for (const char* name : {"0", "2"}) filesystem.write(filesystem.at({directory, name}));
      backUp(site);
    }
    site.parameters.rescan = true;
    bool merged = false;
    site.before_stage = [&](const Stage& stage) {
      const auto state = decode<BackupState>(stage.state);
      merged |= state.cursor.row.starts_with("open/merge");
      // After an earlier gap, the run would keep its catalog.
      if (state.cursor.row.starts_with("catch-up/objects")) filesystem.dropReaders(0);
      if (!state.cursor.row.starts_with("walk/tree")) return;
      EXPECT_LE(overlapDepth(tableOf(stage.tables, kReusableTable)), kCatalogDepth);
      for (const char* name : {"0", "2"}) filesystem.write(filesystem.at({directory, name}));
    };
    backUp(site);
    EXPECT_TRUE(merged);
  });
}

TEST(Rescan, ALogThatKeepsLosingItsReaderGivesWayToPasses) {
  onSite(5, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "a"}, 3);
    site.before_stage = [&](const Stage&) { filesystem.dropReaders(0); };
    EXPECT_EQ(backUp(site).info.proof, Proof::kRelisting);
    site.before_stage = [](const Stage&) {};
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kRescan);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

TEST(Rescan, KeepsThePromisesUnderChurnWithALog) {
  for (const uint64_t seed : seeds(300)) {
    if (HasFailure()) break;
    onSite(seed, drawOptions(seed, true), [&](MemorySite& site, MemoryFilesystem& filesystem) {
      change(filesystem, kGrowingMix, 80);
      site.parameters.rescan = true;
      site.repeat_share = 0.1;
      for (const double rate : {0.3, 0.05, 0.4, 0.0}) {
        filesystem.before_call = [&](std::string_view) {
          yield();
          while (std::bernoulli_distribution(rate)(filesystem.random)) filesystem.change(kEvenMix);
        };
        backUp(site);
        change(filesystem, kEvenMix, 20);
      }
    });
  }
}

// The files that are below the root, by whatever path.
std::set<ObjectId> filesInside(const MemoryFilesystem& filesystem) {
  std::set<ObjectId> files;
  for (std::vector<ObjectId> open{kRoot}; !open.empty();) {
    const MemoryFilesystem::Object& directory = *filesystem.find(open.back());
    open.pop_back();
    for (const auto& [name, id] : directory.children) {
      filesystem.find(id)->attributes.type == FileType::kDirectory ? open.push_back(id) : void(files.insert(id));
    }
  }
  return files;
}

// Without a log the promise covers untouched files, unless an ancestor is renamed anew in every pass.
void backUpWithoutLog(MemorySite& site, const ChurnMix& mix, double rate) {
  MemoryFilesystem& filesystem = site.filesystem;
  std::set<ObjectId> untouched = filesInside(filesystem);
  uint32_t passes = 0;
  site.before_stage = [&](const Stage& stage) { passes = decode<BackupState>(stage.state).relist.pass; };
  filesystem.before_call = [&](std::string_view) {
    yield();
    while (passes < 3 && std::bernoulli_distribution(rate)(filesystem.random)) {
      const auto before = filesystem.objects();
      filesystem.change(mix);
      const std::set<ObjectId> inside = filesInside(filesystem);
      std::erase_if(untouched, [&](ObjectId id) {
        return !inside.contains(id) || filesystem.find(id)->attributes != before.at(id).attributes ||
               filesystem.find(id)->places != before.at(id).places;
      });
    }
  };
  const auto night = site.backUp();
  EXPECT_EQ(night.info.verdict, Verdict::kComplete);
  // The oracle asks for touched objects too, and for names in directories that moved.
  if (night.changes == 0 || !night.broken.ends_with(" is missing")) EXPECT_EQ(night.broken, "");
  const SnapshotRows rows(site.repository, night.info);
  for (const ObjectId id : untouched) EXPECT_TRUE(rows.contents.contains(id)) << "object " << id.low;
}

TEST(Relisting, LosesNoUntouchedFileUnderChurn) {
  for (const uint64_t seed : seeds(300)) {
    if (HasFailure()) break;
    onSite(seed, drawOptions(seed, false), [&](MemorySite& site, MemoryFilesystem& filesystem) {
      change(filesystem, kGrowingMix, 80);
      site.repeat_share = 0.1;
      for (const double rate : {0.3, 0.05, 0.4, 0.0}) {
        backUpWithoutLog(site, seed % 2 == 0 ? kEvenMix : ChurnMix{.rename = 1}, rate);
        change(filesystem, kEvenMix, 20);
      }
    });
  }
}

}  // namespace
}  // namespace sheaf
