// The loss of any one object that holds no contents.

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/config.h"
#include "repository/damage.h"
#include "repository/graveyards.h"
#include "repository/holds.h"
#include "repository/pack_layers.h"
#include "upkeep/check/records.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

struct Findings {
  size_t problems = 0;
  size_t mended = 0;
  uint64_t without_twin = 0;
};

Findings checkAll(Site& site, check::Repair repair) {
  Findings found;
  const auto count = [&](const Problem& problem) {
    found.problems += problem.harmless ? 0 : 1;
    found.mended += problem.mended ? 1 : 0;
  };
  const Stage last = site.runProgram(makeCheck, CheckParameters{.repair = repair == check::Repair::kYes});
  CheckFindings findings(site.repository, site.scratch_cache, last.state);
  findings.forEachProblem(count);
  found.without_twin = counter(last.counters, kWithoutTwin) + checkRecords(site.repository, findings, count, repair);
  return found;
}

void fill(Site& site) {
  site.bundled = true;
  writeConfig(site.store, {.id = "id"});
  for (int night = 0; night < 3; ++night) {
    // Enough packs for a pack table with a segment of its own.
    for (uint64_t file = 0; file < (night == 0 ? 700 : 200); file += night + 1) site.write(file, 20);
    site.publish();
  }
  placeHold(site.repository, site.repository.findSnapshot("latest"), "kept");
  site.keepLast(2);
  site.prune(100);
}

TEST(Twins, AnyOneObjectMayBeLostOrDamagedAndIsMended) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [] {
    Site site;
    fill(site);
    std::set<std::string> kinds;
    for (const std::string& key : listKeys(site.store, "")) {
      if (!hasTwin(firstKey(key))) continue;
      kinds.insert(key.substr(0, key.find('/')));
      const Bytes bytes = site.store.get(key);
      for (const size_t offset : {SIZE_MAX, size_t{0}, bytes.size() / 2, bytes.size() * 19 / 20, bytes.size() - 2}) {
        if (offset != SIZE_MAX && bytes.empty()) continue;
        SCOPED_TRACE(fmt::format("{} at {}", key, offset));
        offset == SIZE_MAX ? site.store.remove({key}) : site.store.flip(key, offset);
        EXPECT_EQ(readConfig(site.store)->id, "id");
        EXPECT_EQ(site.repository.snapshots().size(), 2);
        site.expectAllRestore();
        EXPECT_EQ(counter(site.prune(100).counters, kObjectsRemoved), 0);
        const Findings found = checkAll(site, check::Repair::kNo);
        EXPECT_EQ(found.problems + found.without_twin, 1);
        EXPECT_EQ(checkAll(site, check::Repair::kYes).mended, found.problems);
        ASSERT_TRUE(site.store.get(key) == bytes);
      }
    }
    EXPECT_THAT(kinds, testing::ElementsAre("config", "manifests", "pack-tables", "segments", "snapshots", "twin"));
    EXPECT_GT(listKeys(site.store, "pack-tables/").size(), 3);
  });
}

TEST(Twins, PruneTakesThemAlong) {
  simulate(1, [] {
    Site site;
    fill(site);
    for (uint64_t file = 0; file < 700; ++file) site.write(file, 20);
    site.publish();
    releaseHolds(site.repository, readListing(site.repository).at(2));
    site.keepLast(1);
    site.prune();
    std::set<std::string> firsts;
    std::set<std::string> twins;
    for (const std::string& key : listKeys(site.store, "")) {
      if (hasTwin(firstKey(key))) (hasTwin(key) ? firsts : twins).emplace(firstKey(key));
    }
    EXPECT_EQ(firsts, twins);
    EXPECT_EQ(listKeys(site.store, "manifests/").size(), 1);
  });
}

// As when the store has only said that it removed a twin, or the twin's write has landed late.
TEST(Twins, OneThatOutlivesItsRemovalIsNoLoss) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [] {
    Site site;
    std::map<std::string, Bytes> removed;
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "remove" && key != firstKey(key))
        tolerate(Fault::kNotFound, [&] { removed.emplace(key, site.store.get(key)); });
    };
    fill(site);
    writeConfig(site.store, {.id = "id", .features = ownFeatures()});
    for (uint64_t night = 0; night < 20; ++night) {
      site.write(night, 20);
      site.publish();
      site.keepLast(1);
      if (night % 10 == 9) site.prune(0);
    }
    site.store.before = [](std::string_view, const std::string&) {};
    std::set<std::string_view> kinds;
    for (const auto& [key, bytes] : removed) {
      kinds.insert(isGraveyardKey(firstKey(key)) ? "a graveyard" : kindOfKey(firstKey(key)).prefix);
      site.store.put(key, bytes);
    }
    EXPECT_THAT(kinds, testing::IsSupersetOf({"pack-tables/", "pack-layers/", "snapshots/", "a graveyard"}));
    for (const Problem& problem : site.problemsOfRecords()) ADD_FAILURE() << problem.message;
    EXPECT_THAT(site.check(), testing::IsEmpty());
    site.expectAllRestore();

    site.publish();
    site.keepLast(1);
    site.prune(0);
    for (const std::string& key : listKeys(site.store, "")) EXPECT_FALSE(removed.contains(key)) << key;
    site.store.remove(listLayers(site.store));
    EXPECT_GT(checkAll(site, check::Repair::kNo).problems, 0);
  });
}

TEST(Twins, OnlyTheLatestNoteAndEditionAreMissed) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [] {
    Site site;
    writeConfig(site.store, {.id = "id"});
    SnapshotInfo info = site.repository.findSnapshot(site.publish());
    ++info.edition;
    addListed(site.store, site.repository.sealer(), info);
    for (const char* note : {"ledgers/00000001-a", "ledgers/00000002-b"})
      putSealed(site.store, site.repository.sealer(), note, std::string());
    for (const size_t lost : {0, 1}) {
      const std::vector keys{listKeys(site.store, "ledgers/").at(lost), listKeys(site.store, "snapshots/").at(lost)};
      site.store.remove(keys);
      EXPECT_EQ(std::ranges::count(site.problemsOfRecords(), false, &Problem::harmless), 2 * lost);
    }
  });
}

TEST(Twins, AListOfDamagedFilesBearsTheLossOfAnyOneObject) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [] {
    constexpr uint64_t kFiles = 5000;
    Site site;
    fill(site);
    uint64_t file = 0;
    reportDamage(site.repository, "home",
                 [&] { return file < kFiles ? std::optional(ObjectId{3, file++}) : std::nullopt; });
    std::vector<std::string> keys = listKeys(site.store, "");
    std::erase_if(keys, [](const std::string& key) { return !firstKey(key).starts_with("damage"); });
    EXPECT_EQ(keys.size(), 4);
    for (const std::string& key : keys) {
      for (const bool lost : {true, false}) {
        const Bytes bytes = site.store.get(key);
        lost ? site.store.remove({key}) : site.store.flip(key, bytes.size() / 2);
        EXPECT_EQ(rowCount(site.repository.damagedFiles("home")), kFiles) << key;
        checkAll(site, check::Repair::kYes);
        ASSERT_TRUE(site.store.get(key) == bytes) << key;
      }
    }
  });
}

// Whichever of a pair the store cannot read, and whether or not the other is there.
TEST(Twins, NothingIsDroppedOnAReadThatWasGivenUp) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [] {
    Site site;
    fill(site);
    ObjectId reported{3, 1};
    reportDamage(site.repository, "home", [&] { return reported.low-- > 0 ? std::optional(reported) : std::nullopt; });
    std::set<std::string> away;
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call.starts_with("get") && away.contains(key)) fail(Fault::kUnreadable, "{} is away", key);
    };
    const std::vector<std::string> keys = listKeys(site.store, "");
    const auto upkeep = [&] {
      site.keepLast(2);
      site.prune(100);
      site.repository.rebuildHeads();
      site.expectAllRestore();
      EXPECT_EQ(site.repository.snapshots().size(), 2);
      EXPECT_EQ(rowCount(site.repository.damagedFiles("home")), 1);
      checkAll(site, check::Repair::kNo);
    };
    size_t stops = 0;
    for (const std::string& key : keys) {
      if (!hasTwin(key)) continue;
      SCOPED_TRACE(key);
      away = {key};
      upkeep();
      const Bytes twin = site.store.get(twinKey(key));
      site.store.remove({twinKey(key)});
      stops += tolerate(Fault::kUnreadable, upkeep) ? 0 : 1;
      site.store.put(twinKey(key), twin);
      away = {key, twinKey(key)};
      stops += tolerate(Fault::kUnreadable, upkeep) ? 0 : 1;
      ASSERT_THAT(listKeys(site.store, ""), testing::IsSupersetOf(keys));
    }
    EXPECT_GT(stops, 10);
  });
}

}  // namespace
}  // namespace sheaf
