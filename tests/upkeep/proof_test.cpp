// Stores and ledgers that give prune wrong answers.

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/pack.h"
#include "repository/sealed_object.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

std::string night(Site& site) {
  for (uint64_t file = 0; file < 10; ++file) site.write(file, 2000);
  return site.publish();
}

// An open run that has stored a pack.
std::string openRunWithPack(Site& site) {
  site.startRun(openRun(site.workspace, "backup-home", "backup", {}).id);
  const std::string pack = packKey({std::stoull(site.run, nullptr, 16), 1, 0});
  site.store.put(pack, "x");
  return pack;
}

bool exists(Site& site, const std::string& key) {
  return tolerate(Fault::kNotFound, [&] { site.store.get(key); });
}

std::map<std::string, Bytes> copyOf(Store& store) {
  std::map<std::string, Bytes> objects;
  for (const std::string& key : listKeys(store, "")) objects[key] = store.get(key);
  return objects;
}

void putBack(Store& store, const std::map<std::string, Bytes>& objects) {
  store.remove(listKeys(store, ""));
  for (const auto& [key, bytes] : objects) store.put(key, bytes);
}

TEST(PruneProof, AnOpenRunKeepsItsPacksWhicheverAnswersOfTheLedgerAreEmpty) {
  constexpr int kAnswers = 12;
  int lies = 0;
  for (unsigned empty = 1; empty < 1U << kAnswers; empty += 3) {
    simulate(1, [&] {
      Site site;
      const std::string pack = openRunWithPack(site);
      int answers = 0;
      site.ledger->forgets = [&] {
        const bool lie = (empty >> answers++ % kAnswers & 1) != 0;
        lies += lie ? 1 : 0;
        return lie;
      };
      site.prune();
      ASSERT_TRUE(exists(site, pack)) << empty;
      site.ledger->forgets = [] { return false; };
      night(site);
    });
  }
  EXPECT_GT(lies, 1000);
}

TEST(PruneProof, ALedgerThatCannotAnswerForARunIsNamed) {
  simulate(1, [] {
    Site site;
    const std::string pack = openRunWithPack(site);
    site.ledger->remove("runs/backup-home");
    EXPECT_THAT(decode<PruneResult>(site.prune().state).doubt, HasSubstr("rebuild-ledger"));
    EXPECT_TRUE(exists(site, pack));
  });
}

TEST(PruneProof, ARunThatHasPublishedKeepsItsRecordsUntilTheLedgerShowsItsEnd) {
  simulate(1, [] {
    Site site;
    openRunWithPack(site);
    const std::string record = "runs/" + site.run + "/stage";
    site.store.put(record, "x");
    night(site);
    site.ledger->remove("runs/backup-home");
    site.prune();
    EXPECT_TRUE(exists(site, record));
  });
}

TEST(PruneProof, ARunThatWasGivenUpLosesItsPacksAlsoAfterTheNextHasOpened) {
  for (const bool reopened : {false, true}) {
    simulate(1, [&] {
      Site site;
      const std::string pack = openRunWithPack(site);
      abortRun(site.workspace, "backup-home");
      if (reopened) openRun(site.workspace, "backup-home", "backup", {});
      EXPECT_EQ(decode<PruneResult>(site.prune().state).doubt, "");
      EXPECT_FALSE(exists(site, pack));
    });
  }
}

TEST(PruneProof, ARunOnAnotherLedgerIsEitherKeptOrCannotPublish) {
  simulate(1, [] {
    Site site;
    night(site);
    site.write(0, 2000);
    const SnapshotInfo staged = site.stage();
    site.prune();
    site.repository.publish(staged);
    site.expectAllRestore();

    site.startRun(randomName());
    const std::string pack = packKey({std::stoull(site.run, nullptr, 16), 1, 0});
    site.store.put(pack, "x");
    site.prune();
    EXPECT_FALSE(exists(site, pack));
    EXPECT_THAT(errorOf([&] { site.stage(); }).what(), HasSubstr("a prune has deleted"));
  });
}

TEST(PruneProof, ATombstoneThatForgetDidNotWriteFreesNothing) {
  simulate(1, [] {
    Site site;
    const std::string first = night(site);
    night(site);
    const std::string forged = site.repository.listing().front().entries.front() + ".forgotten";
    site.store.put(forged, {});
    site.keepLast(5);
    EXPECT_THAT(decode<PruneResult>(site.prune().state).doubt, HasSubstr(forged));
    site.store.remove({forged});
    EXPECT_EQ(site.repository.snapshots().size(), 2);
    site.expectAllRestore();

    site.store.put(forged, {});
    forget(site.repository, {.names = {first}});
    EXPECT_EQ(decode<PruneResult>(site.prune().state).doubt, "");
    EXPECT_TRUE(listKeys(site.store, "manifests/" + first + "/").empty());
  });
}

TEST(PruneProof, ABundleStaysIfItsSuccessorHasGone) {
  simulate(1, [] {
    Site site;
    site.bundled = true;
    for (uint64_t file = 0; file < 100; ++file) site.write(file, 2000);
    site.publish();
    for (uint64_t file = 0; file < 100; file += 2) site.remove(file);
    site.publish();
    site.keepLast(1);
    int layers = 0;
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "put" && key.starts_with("pack-layers/") && ++layers == 2) site.store.remove(site.joinedBundles());
    };
    site.prune();
    EXPECT_GE(layers, 2);
    site.expectAllRestore();
  });
}

TEST(PruneProof, NothingGoesOnceTheStoreIsFromBeforeThePlan) {
  simulate(1, [] {
    Site site;
    site.bundled = true;
    night(site);
    const std::string pack = openRunWithPack(site);
    abortRun(site.workspace, "backup-home");
    const std::map<std::string, Bytes> earlier = copyOf(site.store);
    bool put_back = false;
    // Planning reads the pack table. By then the run counts as dead, but in the earlier store it may go on.
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "get" && key.starts_with("pack-tables/") && !std::exchange(put_back, true))
        putBack(site.store, earlier);
    };
    tolerate(Fault::kFailed, [&] { site.prune(); });
    EXPECT_TRUE(put_back);
    EXPECT_TRUE(exists(site, pack));
  });
}

TEST(PruneProof, AStoreThatIsPutBackAtAnyMomentLosesNothing) {
  bool reached = true;
  for (int point = 0; reached; ++point) {
    simulate(1, [&] {
      Site site;
      night(site);
      for (uint64_t file = 0; file < 5; ++file) site.write(file, 2000);
      site.publish();
      const std::map<std::string, Bytes> before_forget = copyOf(site.store);
      site.keepLast(1);
      int calls = 0;
      reached = false;
      site.store.before = [&](std::string_view call, const std::string&) {
        // Nothing can guard a deletion that is already on its way.
        if (reached || call == "remove" || calls++ < point) return;
        reached = true;
        putBack(site.store, before_forget);
      };
      tolerate(Fault::kFailed, [&] { site.prune(0); });
      EXPECT_TRUE(reached || point > 10);
      site.expectAllRestore();
    });
  }
}

TEST(PruneProof, AnEarlierCopyReplacesADamagedLaterOne) {
  for (const auto& [offset, bundled] : {std::pair{5, false}, {900, false}, {5, true}, {900, true}}) {
    simulate(1, [offset = offset, bundled = bundled] {
      Site site;
      site.bundled = bundled;
      night(site);
      for (uint64_t file = 0; file < 5; ++file) site.write(file, 2000);
      site.publish();
      site.keepLast(1);
      const std::map<std::string, Bytes> before = copyOf(site.store);
      site.prune();
      site.store.flip(site.joinedBundles().at(0), offset);
      for (const auto& [key, bytes] : before) site.store.put(key, bytes);
      site.prune();
      site.expectAllRestore();
      site.expectLittleWaste();
      EXPECT_TRUE(site.check().empty());
    });
  }
}

TEST(PruneProof, ACopyThatTheStoreHasGarbledReplacesNothing) {
  for (const bool bundled : {false, true})
    simulate(1, [&] {
      Site site;
      site.bundled = bundled;
      night(site);
      for (uint64_t file = 0; file < 5; ++file) site.write(file, 2000);
      site.publish();
      site.keepLast(1);
      bool garbled = false;
      site.store.before = [&](std::string_view call, const std::string& key) {
        if (garbled || call != "get" || !key.starts_with(kJoined)) return;
        garbled = true;
        site.store.flip(key, kPackHeaderBytes + 100);
      };
      EXPECT_THAT(decode<PruneResult>(site.prune().state).damage, HasSubstr("does not read back"));
      EXPECT_TRUE(garbled);
      site.expectAllRestore();
    });
}

TEST(PruneProof, JunkInTheListOfSnapshotsStopsNothing) {
  for (const char* junk : {"0000000003-ffff-x", "0000000003-0000-x", "0000000004-ffff-x", "0000000002-ffff-x",
                           "9999999999-ffff-x", "9999999999-ffff-x.forgotten"}) {
    SCOPED_TRACE(junk);
    simulate(1, [&] {
      Site site;
      for (int i = 0; i < 3; ++i) night(site);
      site.store.put(std::string("snapshots/home/") + junk, "junk");
      std::string warning;
      const WarningListener listener([&](const std::string& message) { warning = message; });
      site.keepLast(2);
      EXPECT_THAT(warning, HasSubstr("set aside"));
      EXPECT_GT(counter(site.prune().counters, kBytesFreed), 20000);
      const std::string newest = night(site);
      EXPECT_EQ(site.repository.findSnapshot("latest").id, newest);
      site.expectAllRestore();
      forget(site.repository, {.names = {std::string(junk).substr(11, 4)}});
      EXPECT_FALSE(exists(site, std::string("snapshots/home/") + junk));
    });
  }
}

TEST(PruneProof, ASnapshotWhoseEntryIsDamagedKeepsItsData) {
  simulate(1, [] {
    Site site;
    for (int i = 0; i < 3; ++i) night(site);
    site.keepLast(2);
    const std::vector<std::string> entries = readListing(site.repository).at(1).entries;
    for (const std::string& key : entries) site.flipWithTwin(key, 30);
    const Stage pruned = site.prune();
    EXPECT_THAT(decode<PruneResult>(pruned.state).doubt, HasSubstr("its data stays"));
    EXPECT_GT(counter(pruned.counters, kBytesFreed), 20000);
    for (const std::string& key : entries) site.flipWithTwin(key, 30);
    site.expectAllRestore();
  });
}

}  // namespace
}  // namespace sheaf
