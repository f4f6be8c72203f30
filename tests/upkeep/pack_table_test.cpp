// The repository's pack table, and what prune's choice of bundles costs.

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/config.h"
#include "repository/pack_finder.h"
#include "upkeep/scratch.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

// Each night stores one bundle, of files of its own.
void fillBundles(Site& site, uint64_t nights, uint64_t files_each) {
  site.bundled = true;
  for (uint64_t file = 0; file < nights * files_each; ++file) {
    site.write(file, 1000);
    if (file % files_each == files_each - 1) site.publish();
  }
}

void removeEvery(Site& site, uint64_t step, uint64_t from, uint64_t to) {
  for (uint64_t file = from; file < to; file += step) site.remove(file);
}

void expire(Site& site) {
  site.publish();
  site.keepLast(1);
}

// The calls of that kind whose keys have `part`.
uint64_t countCalls(Site& site, std::string_view kind, std::string_view part, const std::function<void()>& body) {
  uint64_t calls = 0;
  site.store.before = [&](std::string_view call, const std::string& key) {
    calls += call.starts_with(kind) && key.find(part) != std::string::npos ? 1 : 0;
    yield();
  };
  body();
  site.store.before = [](auto, auto&) { yield(); };
  return calls;
}

TEST(PackTable, SurvivorsAreJoinedAndNothingLaterAsksForEachPack) {
  simulate(1, [] {
    Site site;
    fillBundles(site, 4, 500);
    removeEvery(site, 5, 0, 2000);
    expire(site);
    EXPECT_LE(
        countCalls(site, "get", "packs/", [&] { EXPECT_EQ(counter(site.prune(0).counters, kPacksRewritten), 80); }), 8);
    EXPECT_EQ(listKeys(site.store, "packs/").size(), 1);
    EXPECT_THAT(listKeys(site.store, "moved/"), IsEmpty());
    EXPECT_THAT(listKeys(site.store, "pack-tables/"), IsEmpty());
    EXPECT_EQ(countCalls(site, "get", "packs/", [&] { site.prune(0); }), 0);
    EXPECT_EQ(countCalls(site, "put", "pack", [&] { site.prune(0); }), 0);
    EXPECT_EQ(countCalls(site, "get", "packs/", [&] { EXPECT_THAT(site.check(0), IsEmpty()); }), 0);
    EXPECT_LE(countCalls(site, "list", "", [&] { site.read(site.repository.findSnapshot("latest")); }), 4);
    site.expectAllRestore();
  });
}

TEST(PackTable, PruneTakesTheEmptiestUntilTheWholeIsWithinItsLimit) {
  simulate(1, [] {
    Site site;
    fillBundles(site, 1, 100);
    const std::string emptiest = listKeys(site.store, "packs/").at(0);
    for (uint64_t file = 100; file < 400; ++file) {
      site.write(file, 1000);
      if (file % 100 == 99) site.publish();
    }
    removeEvery(site, 1, 0, 70);
    removeEvery(site, 2, 100, 200);
    removeEvery(site, 4, 200, 300);
    expire(site);
    std::vector<std::string> bundles = listKeys(site.store, "packs/");
    EXPECT_EQ(counter(site.prune(40).counters, kPacksRewritten), 0);
    const Counters counters = site.prune(25).counters;
    EXPECT_EQ(counter(counters, kPacksRewritten), 2);
    EXPECT_NEAR(counter(counters, kBytesUnused), 75000, 3000);
    std::erase(bundles, emptiest);
    bundles.push_back(site.joinedBundles().at(0));
    EXPECT_THAT(listKeys(site.store, "packs/"), testing::UnorderedElementsAreArray(bundles));
  });
}

TEST(PackTable, StaysInFewLayersAndEndsWithItsLastSnapshot) {
  simulate(1, [] {
    Site site;
    fillBundles(site, 1, 3000);
    for (int night = 0; night < 60; ++night) {
      for (uint64_t i = 0; i < 10; ++i) site.write(i * 300 + randomNumber() % 300, 1000);
      expire(site);
      site.prune(5);
      EXPECT_LE(listLayers(site.store).size(), 4);
      sleepFor(24h);
    }
    site.expectAllRestore();
    forget(site.repository, {.source = "home", .all = true});
    site.prune();
    for (const char* folder : {"packs/", "pack-tables/", "pack-layers/", "pack-rows/"})
      EXPECT_THAT(listKeys(site.store, folder), IsEmpty());
  });
}

TEST(PackTable, PruneWritesALostOrDamagedLayerAnewFromTheBundles) {
  for (const char* folder : {"pack-layers/", "pack-rows/"}) {
    for (const bool lost : {false, true}) {
      simulate(1, [&] {
        Site site;
        fillBundles(site, 2, 500);
        removeEvery(site, 5, 0, 1000);
        expire(site);
        site.prune(0);
        const std::vector<std::string> keys = listKeys(site.store, folder);
        for (const std::string& key : keys) lost ? removeWithTwins(site.store, {key}) : site.flipWithTwin(key, 30);
        EXPECT_EQ(errorOf([&] { site.expectAllRestore(); }).fault(), Fault::kDamaged);
        EXPECT_EQ(decode<PruneResult>(site.prune(0).state).damage, "");
        site.expectAllRestore();
        EXPECT_THAT(site.check(), IsEmpty());
      });
    }
  }
}

// Two runs of 500 packs each, of which the first lies in a joined bundle. Their rows fill several blocks of one layer.
void fillALargeLayer(Site& site) {
  site.bundled = true;
  for (uint64_t pack = 0; pack < 1000; ++pack) {
    for (const uint64_t file : {pack * 25 + 23, pack * 25 + 24}) site.write(file, 100);
    if (pack % 500 == 499) site.publish();
  }
  removeEvery(site, 25, 23, 500 * 25);
  expire(site);
  site.prune(1);
  ASSERT_EQ(site.joinedBundles().size(), 1);
  ASSERT_EQ(listKeys(site.store, "packs/").size(), 2);
}

TEST(PackTable, ALayerWithOneBadBlockCostsNoRowOfTheOthers) {
  int mended = 0;
  for (size_t eighth = 1; eighth < 8; ++eighth) {
    simulate(eighth, [&] {
      Site site;
      fillALargeLayer(site);
      const std::string rows = listKeys(site.store, "pack-rows/").at(0);
      const size_t offset = site.store.size(rows) * eighth / 8;
      site.flipWithTwin(rows, offset);
      // It stays if the block has rows of the run's own bundle.
      const bool stays = !decode<PruneResult>(site.prune(1).state).damage.empty();
      site.prune(1);
      stays ? site.flipWithTwin(rows, offset) : void(++mended);
      site.expectAllRestore();
    });
  }
  EXPECT_GT(mended, 0);
}

TEST(PackTable, AJoinedBundleWithOnlySomeOfItsRowsIsAskedForTheRest) {
  simulate(1, [] {
    Site site;
    fillALargeLayer(site);
    Sealer& sealer = site.repository.sealer();
    const PackLayer layer = loadLayer(site.store, sealer, listLayers(site.store).at(0)).value();
    SegmentCache cache(site.store, sealer);
    TableReader rows(cache, layer.segments);
    storeLayer(site.store, sealer, rows,
               [](const Row& row) { return row.key.find(kJoined) == row.key.npos || randomNumber() % 2 == 0; });
    removeWithTwins(site.store, objectsOf(layer));
    site.prune(1);
    site.expectAllRestore();
  });
}

TEST(PackTable, TheRowsOfALayerOutlastTheAbsenceOfItsRoot) {
  simulate(1, [] {
    Site site;
    fillBundles(site, 2, 500);
    site.prune();
    const std::string root = listLayers(site.store).at(0);
    const Bytes bytes = site.store.get(root);
    removeWithTwins(site.store, {root});
    sleepFor(48h);
    site.prune();
    putWithTwin(site.store, root, bytes);
    site.expectAllRestore();
  });
}

TEST(PackTable, ALayerThatIsHiddenOrDamagedCostsNoBundle) {
  for (const bool hidden : {false, true}) {
    simulate(1, [&] {
      Site site;
      fillBundles(site, 3, 500);
      removeEvery(site, 2, 0, 500);
      expire(site);
      site.prune(5);
      const std::vector<std::string> bundles = listKeys(site.store, "packs/");
      const std::vector<std::string> rows = listKeys(site.store, "pack-rows/");
      const auto toggle = [&] {
        for (const std::string& key : hidden ? std::vector<std::string>() : rows) site.flipWithTwin(key, 30);
      };
      site.store.hides = [&](const std::string& key) { return hidden && key.find("pack-layers/") != key.npos; };
      toggle();
      EXPECT_EQ(decode<PruneResult>(site.prune(5).state).damage.empty(), hidden);
      toggle();
      site.store.hides = [](auto&) { return false; };
      EXPECT_EQ(listKeys(site.store, "packs/"), bundles);
      site.expectAllRestore();
    });
  }
}

TEST(PackTable, AWriterThatStallsForDaysReplacesNothingOnceItsRowsAreSwept) {
  simulate(1, [] {
    Site site;
    fillBundles(site, 2, 500);
    bool stalled = false;
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call != "put" || !key.starts_with("pack-layers/") || std::exchange(stalled, true)) return;
      sleepFor(48h);
      sweepLayerRows(site.store);
      EXPECT_THAT(listKeys(site.store, "pack-rows/"), IsEmpty());
    };
    EXPECT_THAT(errorOf([&] { site.prune(); }).what(), HasSubstr("given it up"));
    site.expectAllRestore();
    site.prune();
    sleepFor(48h);
    site.prune();
    EXPECT_THAT(listKeys(site.store, "pack-tables/"), IsEmpty());
    site.expectAllRestore();
  });
}

TEST(PackTable, TheHeadersOfPacksThatAreStoredByThemselvesAreReadOnce) {
  simulate(1, [] {
    Site site;
    site.bundled = false;
    for (uint64_t file = 0; file < 200; ++file) site.write(file, 1000);
    site.publish();
    const std::vector<std::string> packs = listKeys(site.store, "packs/");
    for (const std::string& key : std::span(packs).first(4)) {
      site.store.put(movedFolder(*parsePackKey(key)) + "1-" + randomName(), site.store.get(key));
      site.store.remove({key});
    }
    site.expectAllRestore();
    EXPECT_EQ(countCalls(site, "get", "moved/", [&] { site.prune(); }), 4);
    EXPECT_EQ(countCalls(site, "get", "moved/", [&] { site.prune(); }), 0);
    EXPECT_EQ(countCalls(site, "list", "moved/", [&] { site.expectAllRestore(); }), 0);
    removeEvery(site, 2, 0, 200);
    expire(site);
    site.prune(0);
    EXPECT_THAT(listKeys(site.store, "moved/"), IsEmpty());
    EXPECT_EQ(listKeys(site.store, "packs/").size(), 1);
    site.expectAllRestore();
  });
}

TEST(PackTable, NothingIsMovedOrGatheredWhileAnOlderReleaseMayOpenTheRepository) {
  simulate(1, [] {
    Site site;
    writeConfig(site.store, {.id = "old", .features = {.to_read = {"bundles"}}});
    fillBundles(site, 12, 20);
    removeEvery(site, 1, 0, 30);
    expire(site);
    EXPECT_THAT(decode<PruneResult>(site.prune(0).state).doubt, HasSubstr("upgraded"));
    EXPECT_EQ(listKeys(site.store, "packs/").size(), 11);
    EXPECT_EQ(listKeys(site.store, "snapshots/").size(), 13);
    EXPECT_THAT(site.joinedBundles(), IsEmpty());
    EXPECT_THAT(listLayers(site.store), IsEmpty());
    site.expectAllRestore();
  });
}

TEST(PackTable, ALostBundleIsSoughtOnceForAllOfItsFiles) {
  const WarningListener quiet([](const std::string&) {});
  for (const bool pruned : {false, true}) {
    simulate(1, [&] {
      Site site;
      site.store.listing_lag = 30s;
      fillBundles(site, 4, 500);
      if (pruned) site.prune();
      SegmentCache cache(site.store, site.repository.sealer());
      TableReader objects(cache, site.repository.load(site.repository.findSnapshot("latest")).tables.at(kObjectsTable));
      std::vector<ContentRef> contents(2000);
      for (uint64_t file = 0; file < contents.size(); ++file)
        contents[file] = decodeRecord(objects.get(recordKey({2, file})).value()).content;
      std::vector<std::string> errors;
      const auto restore = [&] {
        ContentReader reader(site.store, site.repository.sealer());
        parallelFor(contents.size(), 64, [&](size_t i) {
          if (const auto damage = damageIn([&] { reader.read(contents[i]); })) errors.push_back(*damage);
        });
      };
      const uint64_t usual = countCalls(site, "", "", restore);
      const std::string lost = listKeys(site.store, "packs/").at(1);
      site.store.remove({lost});
      EXPECT_LE(countCalls(site, "", "", restore), usual * 3 / 2);
      EXPECT_EQ(errors.size(), 500);
      EXPECT_THAT(errors, Each(lost + " is missing"));
    });
  }
}

}  // namespace
}  // namespace sheaf
