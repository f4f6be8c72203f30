// Copying to another repository.

#include "upkeep/copy/copy.h"

#include "backup/run/table_ids.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "repository/holds.h"
#include "repository/pack_finder.h"
#include "upkeep/check/notes.h"
#include "upkeep/copy/admission.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

constexpr uint64_t kFiles = 100;

void playNights(Site& site, int nights) {
  for (int night = 0; night < nights; ++night) {
    site.changeSome(kFiles);
    site.publish();
  }
}

void begin(Site& site) {
  for (uint64_t file = 0; file < kFiles; ++file) site.write(file, 2000);
  site.publish();
}

std::string latest(Site& site) { return site.repository.findSnapshot("latest").id; }

TEST(Copy, ANightsCopyMovesOnlyWhatIsNew) {
  simulate(1, [] {
    Site origin;
    Site copy;
    begin(origin);
    placeHold(origin.repository, origin.repository.findSnapshot("latest"), "kept");
    holdForRun(origin.repository, origin.repository.findSnapshot("latest"), "restore-1", "being restored");
    EXPECT_EQ(counter(copy.pull(origin), kPacksCopied), 4);
    EXPECT_EQ(countLastingHolds(copy.repository), 1);
    origin.write(7, 2000);
    origin.publish();
    const Counters night = copy.pull(origin);
    EXPECT_EQ(counter(night, kPacksCopied), 1);
    EXPECT_LT(counter(night, "bytes_stored"), 4000);
    EXPECT_EQ(counter(copy.pull(origin), "bytes_stored"), 0);
    EXPECT_EQ(copy.repository.snapshots().size(), 2);
    EXPECT_EQ(countLastingHolds(copy.repository), 1);
    copy.expectAllRestore();
  });
}

TEST(Copy, TakesNoKeptPagesOfAListing) {
  simulate(1, [] {
    Site origin;
    Site copy;
    origin.put(kKeptPagesTable, idKey(Site::kRoot), "a name that the copy has erased");
    begin(origin);
    copy.pull(origin);
    for (Site* site : {&origin, &copy}) {
      const Snapshot snapshot = site->repository.load(site->repository.findSnapshot("latest"));
      EXPECT_EQ(hasRows(snapshot.tables, kKeptPagesTable), site == &origin);
    }
    copy.expectAllRestore();
  });
}

using Loss = std::function<void(Site&, const std::string& bundle)>;

// `between` comes after the origin's next night, and before the pull that must bring it whole.
void playLosses(const std::vector<Loss>& losses, const std::function<void(Site& origin, Site& copy)>& between) {
  const WarningListener quiet([](const std::string&) {});
  for (const Loss& lose : losses) {
    simulate(1, [&] {
      Site origin;
      Site copy;
      origin.bundled = false;
      for (uint64_t file = kFiles; file < 20 * kFiles; ++file) origin.write(file, 300);
      begin(origin);
      copy.pull(origin);
      ASSERT_FALSE(listKeys(copy.store, "segments/").empty());
      lose(copy, copy.joinedBundles().back());
      origin.write(7, 2000);
      const std::string id = origin.publish();
      between(origin, copy);
      copy.pull(origin);
      EXPECT_TRUE(copy.read(copy.repository.findSnapshot(id)) == origin.saved.at(id));
    });
  }
}

TEST(Copy, ItsSealBringsAgainTheCatalogsThatTheDestinationHasLost) {
  playLosses({[](Site& site, const std::string&) {
                for (const char* folder : {"segments/", "manifests/"})
                  removeWithTwins(site.store, listKeys(site.store, folder));
              },
              [](Site& site, const std::string&) { removeWithTwins(site.store, listKeys(site.store, "segments/")); }},
             [](Site&, Site&) {});
}

TEST(Copy, PublishesNothingOnALostPackUntilThatIsMended) {
  playLosses({[](Site& site, const std::string& key) { site.store.remove({key}); },
              [](Site& site, const std::string& key) { site.store.replace(key, site.store.get(key).substr(0, 1000)); },
              [](Site& site, const std::string& key) {
                const auto packs = readBundleIndex(site.store, site.repository.sealer(), {key, site.store.size(key)});
                site.store.flip(key, 5000);
                saveCheckRecord(site.repository, {.damaged_packs = {packs.front().first}});
              }},
             [](Site& origin, Site& copy) {
               EXPECT_THAT(errorOf([&] { copy.pull(origin); }).what(), testing::HasSubstr("check --repair --from"));
               EXPECT_EQ(copy.repository.snapshots().size(), 1);
               JoinedBundle mended(copy.store, copy.repository.sealer(), 0);
               PackFinder finder(copy.store, copy.repository.sealer());
               for (const std::string& key : listKeys(origin.store, "packs/" + latest(copy) + '/'))
                 mended.add(*parsePackKey(key), origin.store.get(key), finder.nextGeneration(*parsePackKey(key)));
               mended.finish();
               // It takes up a bundle that has no rows.
               copy.prune();
             });
}

TEST(Copy, ItsSealFindsAPackThatWasLostDuringTheRun) {
  simulate(1, [] {
    Site origin;
    Site copy;
    begin(origin);
    int puts = 0;
    copy.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "put" && key.starts_with("pack-layers/") && ++puts == 1) copy.store.remove(copy.joinedBundles());
    };
    copy.pull(origin);
    EXPECT_EQ(puts, 2);
    copy.expectAllRestore();
  });
}

TEST(Copy, NamesASnapshotThatItCanNoLongerBring) {
  simulate(1, [] {
    Site origin;
    Site copy;
    begin(origin);
    const Listed first = origin.repository.listing().front();
    playNights(origin, 1);
    const SnapshotInfo info = origin.repository.findSnapshot(first.id);
    origin.repository.forget(first);
    copy.pull(origin);
    EXPECT_TRUE(snapshotsPassedOver(origin.repository, copy.repository, {}).empty());
    removeWithTwins(origin.store, origin.repository.listing().front().tombstones);
    addListed(origin.store, origin.repository.sealer(), info);
    copy.pull(origin);
    EXPECT_EQ(snapshotsPassedOver(origin.repository, copy.repository, {}).at(0).id, first.id);
  });
}

TEST(Copy, LeavesItsNumberToABackupThatHasBegunMeanwhile) {
  simulate(1, [] {
    Site origin;
    Site copy;
    begin(origin);
    copy.startRun(openRun(copy.workspace, "backup-home", "backup", {}).id);
    copy.pull(origin);
    begin(copy);
    EXPECT_EQ(copy.repository.snapshots().size(), 1);
  });
}

TEST(Copy, RefusesASourceThatHasGoneItsOwnWay) {
  simulate(1, [] {
    Site origin;
    Site copy;
    begin(origin);
    begin(copy);
    EXPECT_EQ(counter(copy.pull(origin), kSnapshotsCopied), 0);
    EXPECT_THAT(admitSnapshots(origin.repository, copy.repository, {}).refusals["home"],
                testing::HasSubstr("is not from this repository"));
  });
}

// Store calls stall for long, so that prunes of both overtake the copies, of which many are killed and given up.
void playBeside(uint64_t seed, int& killed) {
  Site origin;
  Site copy;
  begin(origin);
  const auto stall = [] { sleepFor((randomNumber() % 40 == 0 ? randomNumber() % 5000 : 1) * 1ms); };
  origin.store.before = [&](auto, auto&) { stall(); };
  std::optional<uint64_t> puts_left;
  copy.store.before = [&](std::string_view call, const std::string& key) {
    stall();
    if (call == "put" && key.find("pack") != key.npos && puts_left && (*puts_left)-- == 0)
      fail(Fault::kUsage, "killed");
  };
  bool copying = true;
  Group group;
  for (Site* site : {&origin, &copy}) {
    group.spawn([&, site] {
      while (copying) {
        site->keepLast(1 + seed % 3);
        tolerate(Fault::kUsage, [&] { site->prune(0); });
      }
    });
  }
  for (int night = 0; night < 8; ++night) {
    origin.startRun(openRun(origin.workspace, "backup-home", "backup", {}).id);
    playNights(origin, 1);
    abortRun(origin.workspace, "backup-home");
    puts_left = randomNumber() % 2 == 0 ? std::optional(randomNumber() % 4) : std::nullopt;
    try {
      copy.pull(origin);
    } catch (const Error& error) {
      // Or the origin has forgotten a snapshot meanwhile, since nothing holds them here.
      killed += error.fault() == Fault::kUsage ? 1 : 0;
    }
  }
  puts_left.reset();
  copying = false;
  group.wait();
  copy.pull(origin);
  EXPECT_EQ(latest(copy), latest(origin));
  origin.store.remove(listKeys(origin.store, ""));
  EXPECT_EQ(decode<PruneResult>(copy.prune().state).refusal, "");
  copy.expectAllRestore();
  copy.expectLittleWaste();
  EXPECT_TRUE(copy.check().empty());
}

TEST(Copy, IsSafeUnderKillsAndBesidePrunesOfBoth) {
  const WarningListener quiet([](const std::string&) {});
  const char* seeds = std::getenv("SHEAF_PRUNE_SEEDS");
  int killed = 0;
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 20) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] { playBeside(seed, killed); });
  }
  EXPECT_GT(killed, 10);
}

}  // namespace
}  // namespace sheaf
