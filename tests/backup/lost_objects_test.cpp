// The store loses what it had acknowledged.

#include "backup/fixture.h"
#include "backup/seal/stored_objects.h"
#include "repository/pack_finder.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

size_t removeAll(Store& store, const std::string& folder) {
  std::vector<std::string> keys;
  store.list(folder, [&](const Store::Entry& entry) { keys.push_back(entry.key); });
  store.remove(keys);
  return keys.size();
}

std::string reasonOf(MemorySite& site, const SnapshotInfo& info) {
  return site.repository.load(info).facts.rescan_reason;
}

class LostPacks : public testing::TestWithParam<bool> {};

TEST_P(LostPacks, OfTheRunAreStoredAgain) {
  onSite(1, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    filesystem.make({makeFiles(filesystem, {kRoot, "a"}, 9), "large"}, FileType::kRegular, true);
    size_t lost = 0;
    site.before_stage = [&](const Stage& stage) {
      if (stage.name == "seal" && lost == 0) lost = removeAll(*site.store, "packs/");
    };
    site.may_fail_seal = true;
    const auto night = backUp(site);
    EXPECT_GT(lost, 0);
    EXPECT_THAT(reasonOf(site, night.info), HasSubstr("lost"));
    EXPECT_EQ(counter(night.counters, "files"), 10);
  });
}

TEST_P(LostPacks, OfTheLastSnapshotAreStoredAgainAndNoOthers) {
  onSite(2, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "a"}, 9);
    const SnapshotInfo first = backUp(site).info;
    makeFiles(filesystem, {kRoot, "b"}, 5);
    backUp(site);
    ASSERT_GT(removeAll(*site.store, "packs/" + first.id + "/"), 0);
    site.may_fail_seal = true;
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 9);
    site.may_fail_seal = false;
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 0);
  });
}

TEST_P(LostPacks, ServeNoFileThatComesBackFromOutOfSight) {
  for (const int nights_before : {0, 1}) {
    onSite(2, {.logged = GetParam()}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
      filesystem.make({makeFiles(filesystem, {kRoot, "a"}, 2), "large"}, FileType::kRegular, true);
      sleepFor(1h);
      backUp(site);
      filesystem.rename({kRoot, "a"}, {closed, "a"});
      filesystem.failing = [&](ObjectId id) { return id == closed; };
      if (nights_before > 0) backUp(site, Verdict::kPartial);
      ASSERT_GT(removeAll(*site.store, "packs/"), 0);
      backUp(site, Verdict::kPartial);
      filesystem.failing = [](ObjectId) { return false; };
      EXPECT_EQ(counter(backUp(site).counters, "files_read"), 3);
    });
  }
}

TEST_P(LostPacks, OfFilesThatCannotBeReadMakeOneSnapshotPartial) {
  onSite(2, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId closed = makeFiles(filesystem, {kRoot, "a"}, 2);
    const ObjectId large = filesystem.make({kRoot, "large"}, FileType::kRegular, true);
    backUp(site);
    ASSERT_GT(removeAll(*site.store, "packs/"), 0);
    filesystem.failing = [&](ObjectId id) { return id == large || id == closed || filesystem.at({closed, "0"}) == id; };
    site.may_fail_seal = true;
    backUp(site, Verdict::kPartial);
    EXPECT_GT(filesystem.failures, 0);
    filesystem.failing = [](ObjectId) { return false; };
    EXPECT_EQ(backUp(site).info.files, 3);
  });
}

// One pack for each night.
std::vector<std::string> makeNights(MemorySite& site, int count) {
  std::vector<std::string> runs;
  for (int night = 0; night < count; ++night) {
    makeFiles(site.filesystem, {kRoot, std::to_string(night)}, 4);
    runs.push_back(backUp(site).info.id);
  }
  return runs;
}

// As the prune of an older release does: the run's packs get copies of their own, and its bundles and its pack table
// go.
void movePacks(MemorySite& site, const SnapshotInfo& info, const std::string& run) {
  SegmentCache cache(*site.store, site.repository.sealer());
  TableReader objects(cache, site.repository.load(info).tables.at(kObjectsTable));
  std::set<PackId> packs;
  forEachContent(objects, {}, [&](ByteView, const ContentRef& content, bool) {
    if (runOfPack(content.pack) == run) packs.insert(content.pack);
    return true;
  });
  for (const PackId& pack : packs) {
    const PackCopy copy = PackFinder(*site.store, site.repository.sealer()).wholeCopy(pack);
    site.store->put(movedFolder(pack) + "1-" + randomName(),
                    site.store->getRange(copy.key, copy.offset, copy.header.copySize()));
  }
  for (const char* kind : {"packs/", "pack-tables/", "twin/pack-tables/"}) removeAll(*site.store, kind + run + "/");
}

bool readsCatalogForPacks(MemorySite& site) {
  bool reads = false;
  beforeRow(site, "seal/older uses", [&] { reads = true; });
  backUp(site);
  site.before_stage = [](const Stage&) {};
  return reads;
}

TEST_P(LostPacks, OfAnyEarlierNightAreFound) {
  onSite(4, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem&) {
    const std::vector<std::string> runs = makeNights(site, 80);
    EXPECT_FALSE(readsCatalogForPacks(site));
    site.may_fail_seal = true;
    for (const size_t night : {79, 70, 0}) {
      ASSERT_GT(removeAll(*site.store, "packs/" + runs[night] + "/"), 0);
      EXPECT_THAT(reasonOf(site, backUp(site).info), HasSubstr("lost"));
    }
    EXPECT_FALSE(readsCatalogForPacks(site));
  });
}

TEST_P(LostPacks, AreFoundAmongTheBundlesOfManySources) {
  onSite(4, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem&) {
    const std::vector<std::string> runs = makeNights(site, 6);
    for (int others = 0; others < 3000; ++others) site.store->put(newBundleKey(randomName()), "x");
    EXPECT_FALSE(readsCatalogForPacks(site));
    site.may_fail_seal = true;
    ASSERT_GT(removeAll(*site.store, "packs/" + std::ranges::max(runs) + "/"), 0);
    EXPECT_THAT(reasonOf(site, backUp(site).info), HasSubstr("lost"));
  });
}

TEST_P(LostPacks, AreToldFromMovedOnesWhichAreThenWatched) {
  onSite(5, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem&) {
    const std::vector<std::string> runs = makeNights(site, 3);
    movePacks(site, *site.repository.newest(site.parameters.name), runs[1]);
    EXPECT_TRUE(readsCatalogForPacks(site));
    EXPECT_FALSE(readsCatalogForPacks(site));
    ASSERT_GT(removeAll(*site.store, "moved/"), 0);
    site.may_fail_seal = true;
    EXPECT_THAT(reasonOf(site, backUp(site).info), HasSubstr("lost"));
  });
}

TEST_P(LostPacks, ThatAreCutShortAreFound) {
  onSite(6, {.logged = GetParam()}, [](MemorySite& site, MemoryFilesystem&) {
    const std::string key = listKeys(*site.store, "packs/" + makeNights(site, 3)[0] + "/").at(0);
    const Bytes bytes = site.store->get(key);
    site.store->remove({key});
    site.store->put(key, bytes.substr(0, bytes.size() - 1));
    site.may_fail_seal = true;
    EXPECT_THAT(reasonOf(site, backUp(site).info), HasSubstr("lost"));
  });
}

INSTANTIATE_TEST_SUITE_P(WithALog, LostPacks, testing::Bool());

TEST(LostSegments, MakeAResumedRunStartAgain) {
  struct Stopping : ForwardingProgram {
    explicit Stopping(MemorySite& site) : site(site), source(makeMemorySource(site.filesystem)) {}
    void advance(Stage& stage) override {
      if (lost == 0 && rowCount(tableOf(stage.tables, kNamesTable)) > 3000) {
        lost = removeAll(*site.store, "segments/");
        resumed = makeBackup(site.repository, *source, site.parameters, *services);
        backup = resumed.get();
      }
      backup->advance(stage);
    }
    MemorySite& site;
    std::unique_ptr<Source> source;
    std::unique_ptr<Program> resumed;
    size_t lost = 0;
  };
  onSite(3, {.page_entries = 4096, .width = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "a"}, 3000);
    const Oracle oracle(filesystem);
    Stopping program(site);
    const SnapshotInfo info = program.run(site);
    EXPECT_GT(program.lost, 0);
    EXPECT_EQ(oracle.check(site.repository, info), "");
    EXPECT_THAT(reasonOf(site, info), HasSubstr("lost"));
  });
}

}  // namespace
}  // namespace sheaf
