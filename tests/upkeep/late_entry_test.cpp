// A lead is paused while it publishes, at each of its requests in turn. The ledger goes back, and others go on.

#include "base/retry.h"
#include "engine/records.h"
#include "repository/holds.h"
#include "upkeep/site.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

class Paused : public Site {
 public:
  Paused() {
    write(0, 3000);
    first = repository.findSnapshot(publish());
    write(1, 3000);
  }

  // False if `publishing` makes too few requests.
  bool interrupt(size_t request, const std::function<void(const Publisher&)>& publishing,
                 const std::function<void()>& meanwhile) {
    const Bytes head = ledger->get("heads/home").bytes;
    bool is_lost = false;
    store.before = [&](std::string_view, const std::string&) {
      if (is_lost || request-- > 0) return;
      is_lost = true;
      ledger->swap("heads/home", ledger->get("heads/home").version, head);
      repository.rebuildHeads();
      meanwhile();
      reported = repository.snapshots();
    };
    const auto requireDecided = [&] {
      if (is_lost) fail(Fault::kFailed, "the ledger has lost the decision");
    };
    tolerate(Fault::kFailed, [&] { publishing({run, requireDecided}); });
    store.before = [](std::string_view, const std::string&) {};
    return is_lost;
  }

  SnapshotInfo first;
  std::vector<SnapshotInfo> reported;
};

// Random names order the entries, so each request gets several seeds.
void atEachRequest(const std::function<bool(Paused&, size_t)>& trial) {
  constexpr uint64_t kSeedsEach = 6;
  uint64_t seed = 0;
  for (bool was_paused = true; was_paused; ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] {
      Paused site;
      was_paused = trial(site, seed / kSeedsEach);
    });
  }
  EXPECT_GT(seed, 3 * kSeedsEach);
}

TEST(Publishing, AnEntryThatLandsLateChangesNoSnapshot) {
  for (const bool lags : {false, true}) {
    atEachRequest([&](Paused& site, size_t request) {
      const SnapshotInfo lost = site.stage();
      const auto endAnew = [&] {
        site.store.listing_lag = lags ? 30s : 0s;
        site.store.hides = [&, until = now() + site.store.listing_lag](const std::string& key) {
          return now() < until && (key.starts_with("ballots/") || key.find("-" + lost.id) != std::string::npos);
        };
        site.repository.publish(site.repository.stageManifest(site.repository.load(lost)), {lost.id});
        sleepFor(site.store.listing_lag);
        site.prune();
      };
      if (!site.interrupt(request, [&](const Publisher& lead) { site.repository.publish(lost, lead); }, endAnew))
        return false;
      EXPECT_EQ(site.reported.size(), 2);
      EXPECT_TRUE(site.repository.snapshots() == site.reported);
      EXPECT_TRUE(site.repository.heads().at(0) == site.reported.back());
      site.expectAllRestore();
      return true;
    });
  }
}

TEST(Publishing, ARunThatIsGivenUpMeanwhileIsWholeOrNotListed) {
  atEachRequest([](Paused& site, size_t request) {
    const SnapshotInfo lost = site.stage();
    const auto giveUp = [&] {
      openRun(site.workspace, "backup-home", "backup", {}, {}, lost.id);
      abortRun(site.workspace, "backup-home");
      site.prune();
    };
    if (!site.interrupt(request, [&](const Publisher& lead) { site.repository.publish(lost, lead); }, giveUp))
      return false;
    settlePublishing(site.repository);
    EXPECT_TRUE(site.repository.snapshots() == site.reported);
    site.expectAllRestore();
    return true;
  });
}

TEST(Publishing, TwoRunsNeverShareANumber) {
  atEachRequest([](Paused& site, size_t request) {
    const SnapshotInfo lost = site.stage();
    const auto publishOther = [&] {
      Snapshot other = site.repository.load(lost);
      other.info.id = randomName();
      tolerate(Fault::kFailed, [&] { site.repository.publish(site.repository.stageManifest(other), {other.info.id}); });
    };
    if (!site.interrupt(request, [&](const Publisher& lead) { site.repository.publish(lost, lead); }, publishOther))
      return false;
    EXPECT_EQ(readListing(site.repository).size(), 2);
    EXPECT_TRUE(site.repository.snapshots() == site.reported);
    return true;
  });
}

TEST(Publishing, AnEditionThatLandsLateIsWholeAndReplacesNoOther) {
  for (const bool is_repeated : {false, true}) {
    atEachRequest([&](Paused& site, size_t request) {
      Snapshot edition = site.repository.load(site.first);
      ++edition.info.edition;
      const SnapshotInfo lost = site.repository.stageManifest(edition, site.run);
      const Listed listed = readListing(site.repository).at(0);
      const auto meanwhile = [&] {
        if (is_repeated) {
          site.repository.publishEdition(readListing(site.repository).at(0),
                                         site.repository.stageManifest(edition, site.run), {site.run});
        }
        site.prune();
      };
      const auto erase = [&](const Publisher& lead) { site.repository.publishEdition(listed, lost, lead); };
      if (!site.interrupt(request, erase, meanwhile)) return false;
      EXPECT_TRUE(!is_repeated || site.repository.snapshots() == site.reported);
      site.expectAllRestore();
      return true;
    });
  }
}

TEST(Publishing, AnEditionThatWasPrunedIsNotListedThoughTheLedgerHasItsDecisionAgain) {
  atEachRequest([](Paused& site, size_t request) {
    Snapshot edition = site.repository.load(site.first);
    ++edition.info.edition;
    site.store.put(stored::kRunStates.folder(site.run) + "stage", "x");
    const SnapshotInfo lost = site.repository.stageManifest(edition, site.run);
    const Listed listed = readListing(site.repository).at(0);
    const auto erase = [&](const Publisher& lead) {
      tolerate(Fault::kDamaged, [&] { site.repository.publishEdition(listed, lost, {lead.run}); });
    };
    if (!site.interrupt(request, erase, [&] { site.prune(); })) return false;
    site.expectAllRestore();
    return true;
  });
}

TEST(Publishing, AHeadWithoutAnEntryGetsOneBeforeItIsReplaced) {
  for (const bool is_held : {false, true}) {
    simulate(1, [&] {
      Paused site;
      const SnapshotInfo head = site.stage();
      site.store.before = [](std::string_view call, const std::string& key) {
        if (call == "put" && key.find("snapshots/") != std::string::npos) fail(Fault::kExpired, "killed");
      };
      EXPECT_FALSE(tolerate(Fault::kExpired, [&] { site.repository.publish(head); }));
      site.store.before = [](auto, auto&) {};
      site.startRun(randomName());
      if (is_held) holdForRun(site.repository, head, "restore", "");
      site.publish();
      releaseForRun(site.repository, "restore");
      const std::vector<Listed> listing = readListing(site.repository);
      ASSERT_GE(listing.size(), 2);
      EXPECT_EQ(listing[1].entries.size(), 1);
    });
  }
}

TEST(Publishing, NeitherJunkNorAVoteForADamagedManifestStopsIt) {
  simulate(1, [] {
    Paused site;
    putWithTwin(site.store, "manifests/a/damaged", "junk");
    const std::string listed = site.first.id + '.' + site.first.manifest.substr(site.first.manifest.rfind('/') + 1);
    uint64_t sequence = 1;
    for (const std::string& rest :
         std::vector<std::string>{"0000000001.x-a-a.damaged", "0000000001.x-a-a.missing", "0000000001.x-a-" + listed,
                                  "9999999999.x-a", "5-a", "0z-a"}) {
      site.store.put(fmt::format("ballots/home/{}-0-{}", ++sequence, rest), {});
      site.publish();
    }
    EXPECT_EQ(site.repository.snapshots().size(), sequence);
    site.prune();
    EXPECT_TRUE(listKeys(site.store, "ballots/").empty());
  });
}

TEST(Publishing, AnExtractNeedsNoTwinBeforeItsRunHasEnded) {
  simulate(1, [] {
    Paused site;
    site.amend = [](Snapshot& snapshot) { snapshot.info.bytes_added = 0; };
    site.publish();
    site.store.remove({twinKey(readListing(site.repository).at(1).entries.at(0))});
    const auto isMissed = [&] {
      return std::ranges::any_of(site.problemsOfRecords(), [](const Problem& problem) {
        return !problem.harmless && problem.message.starts_with("twin/snapshots/");
      });
    };
    EXPECT_TRUE(isMissed());
    sheaf::Run run = openRun(site.workspace, "extract", "extract", {});
    run.state = sheaf::Run::kDecided;
    prepareSwap(site.workspace, runKey(run.name), site.ledger->get(runKey(run.name)).version, run)();
    EXPECT_FALSE(isMissed());
  });
}

TEST(Publishing, AllWhoBallotAtOnceLearnTheSameChoice) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    simulate(seed, [] {
      WatchedStore store;
      Sealer sealer(testKey());
      store.before = [](std::string_view, const std::string&) { sleepFor(1ms * (1 << randomNumber() % 10)); };
      std::set<std::string> chosen;
      parallelFor(5, 5, [&](size_t i) {
        const std::string manifest = i < 3 ? stored::kManifests.folder("a") + randomName() : "";
        if (!manifest.empty()) putSealed(store, sealer, manifest, Snapshot{{.source = "home", .sequence = 1}});
        chosen.insert(chooseManifest(store, sealer, {"home", 1}, manifest));
      });
      chosen.erase("");
      EXPECT_EQ(chosen.size(), 1);
    });
  }
}

}  // namespace
}  // namespace sheaf
