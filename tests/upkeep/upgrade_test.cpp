// The upgrade from format 1, on copies of what earlier releases wrote.

#include <filesystem>

#include "base/retry.h"
#include "repository/config.h"
#include "repository/markers.h"
#include "repository/sealed_object.h"
#include "support/old_repository.h"
#include "upkeep/site.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

struct Copy {
  explicit Copy(const OldRepository& old) : repository(store, ledger, old.key) { old.copyTo(store, ledger); }

  void abortAll() {
    for (const Run& run : listRuns(workspace)) abortRun(workspace, run.name);
  }

  void expectSound(size_t snapshots) {
    const auto scratch = makeMemoryStore();
    SegmentCache cache(*scratch, repository.sealer());
    Services services{randomName(), repository.sealer(), cache};
    const auto check = makeCheck(repository, encode(CheckParameters{0, kRingSize}), services);
    CheckFindings findings(repository, cache, runLocally(*check, {}, services, *scratch).state);
    findings.forEachProblem([](const Problem& problem) { ADD_FAILURE() << problem.message; });
    checkRecords(repository, findings,
                 [](const Problem& problem) { EXPECT_TRUE(problem.harmless) << problem.message; });
    EXPECT_EQ(findings.snapshots(), snapshots);
  }

  WatchedStore store;
  WatchedLedger ledger;
  Repository repository;
  Workspace workspace{store, ledger, repository.sealer()};
};

class Upgrade : public testing::TestWithParam<const char*> {};

TEST_P(Upgrade, WaitsUntilTheOpenRunHasEnded) {
  const OldRepository old(GetParam());
  simulate(1, [&] {
    Copy copy(old);
    EXPECT_THAT(errorOf([&] { beginWriting(copy.repository, Use::kWrite); }).what(),
                HasSubstr("sheaf abort backup-open"));
    beginWriting(copy.repository, Use::kDelete);
    EXPECT_EQ(readConfig(copy.store)->format, 1);
    copy.abortAll();
    beginWriting(copy.repository, Use::kDelete);
    EXPECT_EQ(readConfig(copy.store)->format, 2);
  });
}

// A write either happens or not, so a kill before each one covers every moment.
TEST_P(Upgrade, SurvivesAKillAtEveryStepAndRewritesNothing) {
  const OldRepository old(GetParam());
  bool killed = true;
  for (int point = 0; killed; ++point) {
    simulate(1, [&] {
      Copy copy(old);
      copy.abortAll();
      const size_t snapshots = copy.repository.snapshots().size();
      std::map<std::string, Bytes> before;
      for (const std::string& key : listKeys(copy.store, "")) before[key] = copy.store.get(key);
      int writes = 0;
      copy.ledger.before_write = [&] {
        if (writes++ >= point) fail(Fault::kUnavailable, "killed");
      };
      copy.store.before = [&](std::string_view call, auto&) {
        if (call == "put" || call == "remove") copy.ledger.before_write();
      };
      killed = !tolerate(Fault::kUnavailable, [&] { beginWriting(copy.repository, Use::kWrite); });
      EXPECT_TRUE(killed || point >= 2);
      copy.ledger.before_write = [] {};
      copy.expectSound(snapshots);

      beginWriting(copy.repository, Use::kWrite);
      EXPECT_EQ(readConfig(copy.store)->features, ownFeatures());
      EXPECT_TRUE(listRunsForCertain(copy.workspace));
      EXPECT_TRUE(isWhole(copy.store, kUpgradeTombstone, 0));
      for (const std::string& key : listKeys(copy.store, "keys/")) EXPECT_TRUE(isWhole(copy.store, twinKey(key), 1));
      before.erase("config");
      for (const auto& [key, bytes] : before) EXPECT_TRUE(copy.store.get(key) == bytes) << key;
      copy.expectSound(snapshots);
    });
  }
}

// Every earlier prune lists the runs before it takes anything for dead, and since 0.4.0 needs its markers to delete.
TEST_P(Upgrade, StopsThePrunesOfOlderReleases) {
  const OldRepository old(GetParam());
  simulate(1, [&] {
    Copy copy(old);
    const auto oldReleasesListTheRuns = [&] {
      constexpr uint64_t kFieldsThatTheyKnow = 13;
      return std::ranges::all_of(copy.ledger.list("runs/"), [&](const auto& each) {
        return Decoder(copy.repository.sealer().open(each.first, each.second.bytes)).varint() <= kFieldsThatTheyKnow;
      });
    };
    copy.abortAll();
    EXPECT_TRUE(oldReleasesListTheRuns());
    const std::string own = newMarkerKey();
    for (const std::string& key : {own, std::string("markers/001799999999-0123456789abcdef")}) copy.store.put(key, {});
    beginWriting(copy.repository, Use::kDelete);
    EXPECT_FALSE(oldReleasesListTheRuns());
    EXPECT_THAT(listKeys(copy.store, "markers/"), testing::ElementsAre(own));
  });
}

INSTANTIATE_TEST_SUITE_P(Releases, Upgrade, testing::Values("release-0.1.0", "release-0.2.0"));

TEST(Features, AnUnknownOneStopsJustWhatNeedsIt) {
  simulate(1, [] {
    Site site;
    const auto faults = [&](const Features& features) {
      writeConfig(site.store, {.features = features});
      std::string refused;
      refused += tolerate(Fault::kNewer, [&] { readConfig(site.store); }) ? '-' : 'r';
      refused += tolerate(Fault::kNewer, [&] { beginWriting(site.repository, Use::kWrite); }) ? '-' : 'w';
      refused += tolerate(Fault::kNewer, [&] { beginWriting(site.repository, Use::kDelete); }) ? '-' : 'd';
      return refused;
    };
    EXPECT_EQ(faults({}), "---");
    EXPECT_EQ(faults({.to_delete = {"later"}}), "--d");
    EXPECT_TRUE(readConfig(site.store)->features.to_delete.contains("later"));
    EXPECT_EQ(faults({.to_write = {"later"}}), "-wd");
    EXPECT_EQ(faults({.to_read = {"later"}}), "rwd");
  });
}

}  // namespace
}  // namespace sheaf
