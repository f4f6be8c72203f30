#include "upkeep/erase/erase.h"

#include <gtest/gtest-spi.h>

#include "base/retry.h"
#include "repository/holds.h"
#include "store/fixtures.h"
#include "upkeep/check/notes.h"
#include "upkeep/extract/extract.h"
#include "upkeep/site.h"
#include "upkeep/verify/verify.h"

namespace sheaf {
namespace {

constexpr uint64_t kErased = 7;

class ErasingSite : public Site {
 public:
  explicit ErasingSite(int nights = 3) {
    bundled = true;
    for (int night = 0; night < nights; ++night) {
      for (uint64_t file = 0; file < 40; file += night == 0 ? 1 : kErased) write(file, 500);
      publish();
    }
  }

  Stage& drive(decltype(makeErase) make, const char* kind, const auto& parameters) {
    const Run open = openRun(workspace, fmt::format("{}-home", kind), kind, {});
    SegmentCache cache(store, repository.sealer());
    Services services{open.id, repository.sealer(), cache};
    Deciding program(make(repository, encode(parameters), services), decided_[open.id]);
    decided_[open.id].last ? program.conclude(decided_[open.id]) : void(runLocally(program, {}, services, store));
    abortRun(workspace, open.name);
    return decided_[open.id];
  }

  bool isDecided(const std::string& name) { return decided_[findRun(workspace, name).value().id].last; }

  EraseResult erase() {
    return decode<EraseResult>(
        drive(makeErase, kEraseKind, EraseParameters{"home", selectionOfPath(repository.sealer(), nameOf(kErased))})
            .state);
  }

  void expectAllElseRestores() {
    for (const SnapshotInfo& info : repository.snapshots()) {
      Files files = read(info);
      files.emplace(kErased, saved.at(info.id).at(kErased));
      EXPECT_TRUE(files == saved.at(info.id));
    }
  }

  void expectErasedAndPruned(int receipts = 1) {
    EXPECT_EQ(counter(prune(100).counters, kBytesUnused), 0);
    for (const SnapshotInfo& info : repository.snapshots()) EXPECT_FALSE(read(info).contains(kErased));
    expectAllElseRestores();
    EXPECT_THAT(check(), testing::IsEmpty());
    EXPECT_THAT(listKeys(store, "unpruned/"), testing::IsEmpty());
    EXPECT_EQ(std::ranges::count(listErasures(repository), true, &Erasure::is_finished), receipts);
  }

  // Has `action` run before that call of the store, and tells whether `work` has come so far.
  bool interrupt(uint64_t call, const std::function<void()>& action, const std::function<void()>& work) {
    uint64_t calls = 0;
    store.before = [&](auto, auto&) {
      if (calls++ == call) action();
    };
    tolerate(Fault::kExpired, work);
    store.before = [](auto, auto&) {};
    return calls > call;
  }

  bool overtake(uint64_t call, const std::function<void()>& work) {
    const auto eraseAndPrune = [this] {
      erase();
      prune(100);
    };
    return interrupt(call, eraseAndPrune, work);
  }

 private:
  // Keeps the last stage, as the ledger does.
  struct Deciding final : Program {
    Deciding(std::unique_ptr<Program> inner, Stage& decided) : inner(std::move(inner)), decided(decided) {}
    Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
    void advance(Stage& stage) override { inner->advance(stage); }
    std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
      return inner->makeWorker(stage, sink);
    }
    void conclude(const Stage& last) override { inner->conclude(decided = last); }
    std::unique_ptr<Program> inner;
    Stage& decided;
  };

  std::map<std::string, Stage> decided_;
};

// For each call that the scene says it has reached.
void sweep(const std::function<bool(ErasingSite&, uint64_t call)>& scene, uint64_t least_calls = 20) {
  uint64_t call = 0;
  for (bool reached = true; reached && !testing::Test::HasFailure(); ++call) {
    SCOPED_TRACE(call);
    simulate(call, [&] {
      ErasingSite site;
      reached = scene(site, call);
    });
  }
  EXPECT_GT(call, least_calls);
}

TEST(Erase, WaitsForABackupThatKnowsTheCrossedMounts) {
  simulate(1, [] {
    ErasingSite site;
    site.amend = [](Snapshot& next) { next.facts.configuration["cross-mounts"] = {"true"}; };
    site.publish();
    EXPECT_EQ(site.erase().outcome, EraseResult::kRefused);
    site.amend = [](Snapshot& next) { next.facts.lineage.label = "noted"; };
    site.publish();
    EXPECT_EQ(site.erase().outcome, EraseResult::kErased);
  });
}

TEST(Erase, IsFinishedByTheSameCommandAfterAKillAtAnyCall) {
  for (const bool loses_run : {false, true}) {
    sweep([&](ErasingSite& site, uint64_t call) {
      const bool killed = site.interrupt(call, [] { fail(Fault::kExpired, "killed"); }, [&] { site.erase(); });
      if (loses_run) forgetRun(site.workspace, "erase-home");
      site.prune(0);
      EXPECT_EQ(site.repository.snapshots().size(), 3);
      site.expectAllElseRestores();
      EXPECT_EQ(site.erase().refusal, "");
      site.expectErasedAndPruned();
      return killed;
    });
  }
}

TEST(Erase, LeavesNoByteToAPruneThatWasPausedAtAnyCall) {
  sweep([](ErasingSite& site, uint64_t call) {
    site.keepLast(2);
    const bool paused = site.overtake(call, [&] { tolerate(Fault::kUnavailable, [&] { site.prune(0); }); });
    if (paused) site.expectErasedAndPruned();
    return paused;
  });
}

TEST(Erase, IsNoDamageToACheckOrADrillThatWasPausedAtAnyCall) {
  for (const bool drills : {false, true}) {
    sweep(
        [&](ErasingSite& site, uint64_t call) {
          const VerifyParameters drill{site.repository.findSnapshot("latest")};
          const bool paused = site.overtake(call, [&] {
            if (drills) return void(tolerate(Fault::kNotFound, [&] { site.runProgram(makeVerify, drill); }));
            for (const Problem& problem : site.check()) EXPECT_TRUE(problem.harmless) << problem.message;
          });
          SegmentCache cache(site.store, site.repository.sealer());
          EXPECT_FALSE(TableReader(cache, site.repository.damagedFiles("home")).get(idKey({})));
          EXPECT_EQ(loadDrillRecord(site.repository, "home").value_or(DrillRecord{}).failures, 0);
          return paused;
        },
        /*least_calls=*/5);
  }
}

TEST(Erase, TakesNoGuardFromAForgetThatWasPausedAtAnyCall) {
  sweep([](ErasingSite& site, uint64_t call) {
    const std::string last_of_its_filesystem = site.repository.findSnapshot("latest").id;
    site.filesystem = "another";
    site.publish();
    const bool paused = site.overtake(call, [&] { site.keepLast(1); });
    EXPECT_EQ(site.repository.snapshots().front().id, last_of_its_filesystem);
    return paused;
  });
}

TEST(Erase, CostsAPullThatWasPausedAtAnyCallOnlyARepetition) {
  sweep([](ErasingSite& site, uint64_t call) {
    Site copy;
    const bool paused = site.overtake(call, [&] { faultOf([&] { copy.pull(site); }); });
    copy.pull(site);
    EXPECT_THAT(copy.check(), testing::IsEmpty());
    EXPECT_EQ(copy.repository.snapshots().size(), 3);
    for (const SnapshotInfo& info : copy.repository.snapshots()) {
      Site::Files expected = site.saved.at(info.id);
      if (info.edition > 0) expected.erase(kErased);
      EXPECT_TRUE(copy.read(info) == expected);
    }
    return paused;
  });
}

TEST(Erase, InACopyIsNotUndoneByAPullThatIsKilledAtAnyCall) {
  sweep([](ErasingSite& site, uint64_t call) {
    ErasingSite copy(/*nights=*/0);
    copy.pull(site);
    copy.erase();
    site.write(1, 500);
    site.publish();
    copy.saved = site.saved;
    const bool killed = copy.interrupt(call, [] { fail(Fault::kExpired, "killed"); }, [&] { copy.pull(site); });
    copy.pull(site);
    EXPECT_EQ(copy.repository.snapshots().size(), 4);
    copy.expectErasedAndPruned();
    return killed;
  });
}

TEST(Erase, NeverTakesWhatAHoldThatWasPausedAtAnyCallHasPromised) {
  sweep(
      [](ErasingSite& site, uint64_t call) {
        const SnapshotInfo first = site.repository.snapshots().front();
        bool is_held = false;
        const bool paused =
            site.overtake(call, [&] { is_held = !faultOf([&] { placeHold(site.repository, first, "court"); }); });
        EXPECT_EQ(site.repository.listing().front().holds.empty(), !is_held);
        if (is_held) EXPECT_TRUE(site.read(first) == site.saved.at(first.id));
        return paused;
      },
      /*least_calls=*/2);
}

TEST(Erase, LeavesWhatAHoldAtAnyOfItsCallsHasPromised) {
  for (const bool is_killed : {false, true}) {
    sweep([&](ErasingSite& site, uint64_t call) {
      const SnapshotInfo last = site.repository.snapshots().back();
      bool is_held = false;
      const auto hold = [&] {
        is_held = tolerate(Fault::kNotFound, [&] { placeHold(site.repository, last, "court"); });
        if (is_killed) fail(Fault::kExpired, "killed");
      };
      if (!site.interrupt(call, hold, [&] { site.erase(); })) return false;
      if (is_killed) site.erase();
      site.prune(0);
      EXPECT_EQ(site.repository.listing().back().holds.empty(), !is_held);
      EXPECT_EQ(site.read(site.repository.snapshots().back()).contains(kErased), is_held);
      EXPECT_EQ(listErasures(site.repository).back().leavesNothing(), !is_held);
      return true;
    });
  }
}

TEST(Erase, ThatHasStoppedBeforeAnEntryHoldsUpNoRestore) {
  simulate(0, [] {
    ErasingSite site;
    const SnapshotInfo first = site.repository.snapshots().front();
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "put" && key.find("-v1.") != std::string::npos) fail(Fault::kExpired, "killed");
    };
    EXPECT_EQ(faultOf([&] { site.erase(); }), Fault::kExpired);
    site.store.before = [](auto, auto&) {};
    EXPECT_THAT(errorOf([&] { placeHold(site.repository, first, "court"); }).what(), testing::HasSubstr("erase"));
    holdForRun(site.repository, first, "restore", "");
    site.erase();
    site.prune(0);
    EXPECT_TRUE(site.read(first) == site.saved.at(first.id));
    releaseForRun(site.repository, "restore");
    site.erase();
    site.expectErasedAndPruned(/*receipts=*/2);
  });
}

TEST(Erase, GivesAnEditionItsTwinThoughItIsHeldByThen) {
  simulate(0, [] {
    ErasingSite site;
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "put" && key.starts_with("twin/") && key.find("-v1.") != std::string::npos)
        fail(Fault::kExpired, "killed");
    };
    EXPECT_EQ(faultOf([&] { site.erase(); }), Fault::kExpired);
    site.store.before = [](auto, auto&) {};
    const SnapshotInfo first = site.repository.snapshots().front();
    ASSERT_EQ(first.edition, 1);
    placeHold(site.repository, first, "court");
    site.erase();
    const std::vector<std::string> entries = site.repository.listing().front().entries;
    EXPECT_TRUE(tolerate(Fault::kNotFound, [&] { site.store.get(twinKey(entries.at(0))); }));
  });
}

TEST(Erase, AndAHoldDoNotBothWinWhileListingsLag) {
  constexpr Duration kLag = 30s;
  // Its vote is slow, and lands so long after the hold has begun.
  for (const Duration delay : {45s, 61s, 75s, 89s, 100s, 125s}) {
    simulate(0, [&] {
      ErasingSite site;
      const SnapshotInfo first = site.repository.snapshots().front();
      std::map<std::string, Instant> stored;
      site.store.listing_lag = kLag;
      site.store.hides = [&](const std::string& key) {
        return stored.contains(key) && now() < stored[key] + kLag - 1s;
      };
      bool is_held = false;
      bool has_begun = false;
      Group holding;
      site.store.before = [&](std::string_view call, const std::string& key) {
        if (call != "put" || !key.starts_with("ballots/")) return;
        if (key.find(first.id) != std::string::npos && !std::exchange(has_begun, true)) {
          holding.spawn([&] { is_held = !faultOf([&] { placeHold(site.repository, first, "court"); }); });
          sleepFor(delay);
        }
        stored[key] = now();
      };
      site.erase();
      holding.wait();
      EXPECT_TRUE(has_begun);
      EXPECT_EQ(site.repository.snapshots().front().edition, is_held ? 0 : 1) << delay / 1s;
    });
  }
}

// A stated limit, so this is expected to fail: neither waits for the listings.
TEST(Erase, SeesTheHoldOfARestoreThatHasJustBegun) {
  simulate(0, [] {
    ErasingSite site;
    const SnapshotInfo first = site.repository.snapshots().front();
    site.store.listing_lag = 30s;
    site.store.hides = [until = now() + 29s](const std::string& key) {
      return key.ends_with(".held") && now() < until;
    };
    holdForRun(site.repository, first, "restore", "");
    site.erase();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(site.repository.snapshots().front().edition, 0), "edition");
  });
}

TEST(Erase, EndsItsRunWithKeysThatMayNotDeleteAndSaysThatItIsUnfinished) {
  simulate(0, [] {
    ErasingSite site;
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "remove" && key.find("snapshots/") != std::string::npos) fail(Fault::kDenied, "denied");
    };
    site.erase();
    EXPECT_FALSE(listErasures(site.repository).at(0).is_finished);
    site.store.before = [](auto, auto&) {};
    site.erase();
    site.expectErasedAndPruned();
  });
}

TEST(Erase, ThatHasLostItsLastStageBlamesNoHold) {
  simulate(0, [] {
    ErasingSite site;
    const EraseParameters parameters{"home", selectionOfPath(site.repository.sealer(), Site::nameOf(kErased))};
    const Stage ending{.state = site.drive(makeErase, kEraseKind, parameters).state, .last = true};
    SegmentCache cache(site.store, site.repository.sealer());
    Services services{listErasures(site.repository).at(0).id, site.repository.sealer(), cache};
    const auto conclude = [&] { makeErase(site.repository, encode(parameters), services)->conclude(ending); };
    conclude();
    removeWithTwins(site.store, listKeys(site.store, "erasures/"));
    EXPECT_EQ(faultOf(conclude), Fault::kDamaged);
    EXPECT_TRUE(listErasures(site.repository).empty());
  });
}

TEST(Erase, LeavesASnapshotThatIsHeldBeforeItPublishes) {
  simulate(0, [] {
    ErasingSite site;
    const SnapshotInfo first = site.repository.snapshots().front();
    const SnapshotInfo last = site.repository.snapshots().back();
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "put" && key.starts_with("unpruned/")) placeHold(site.repository, first, "court");
    };
    site.erase();
    site.prune(0);
    EXPECT_TRUE(site.read(first) == site.saved.at(first.id));
    EXPECT_TRUE(listErasures(site.repository).at(0).shares.at(0).is_left);
    EXPECT_THAT(errorOf([&] { placeHold(site.repository, last, "late"); }).what(), testing::HasSubstr("erase"));
  });
}

TEST(Erase, IsNotCalledPrunedWhileALostRunMayStillPublish) {
  simulate(0, [] {
    ErasingSite site;
    site.write(kErased, 500);
    site.stage();
    site.erase();
    EXPECT_THAT(decode<PruneResult>(site.prune(0).state).doubt, testing::HasSubstr("erased"));
  });
}

TEST(Erase, IsGivenUpOnlyForARunThatIsStillOpen) {
  runFibers([] {
    ErasingSite site;
    const std::string ended = openRun(site.workspace, "backup-home", "backup", "").id;
    abortRun(site.workspace, "backup-home");
    openRun(site.workspace, "erase-home", kEraseKind, "");
    EXPECT_FALSE(tolerate(Fault::kUnavailable, [&] { takePrecedence(site.workspace, "home", ended); }));
    EXPECT_TRUE(findRun(site.workspace, "erase-home")->live());
    takePrecedence(site.workspace, "home", openRun(site.workspace, "backup-home", "backup", "").id);
    EXPECT_FALSE(findRun(site.workspace, "erase-home")->live());
  });
}

TEST(Extract, ThatIsGivenUpAtAnyCallLeavesNothingAfterAPrune) {
  sweep([](ErasingSite& site, uint64_t call) {
    ExtractParameters parameters{"home", "home.long", {"/p"}};
    for (const SnapshotInfo& info : site.repository.snapshots()) parameters.snapshots.push_back(info.id);
    const bool killed = site.interrupt(
        call, [] { fail(Fault::kExpired, "killed"); }, [&] { site.drive(makeExtract, kExtractKind, parameters); });
    const bool is_decided = site.isDecided("extract-home");
    is_decided ? void(site.drive(makeExtract, kExtractKind, parameters))
               : void(abortRun(site.workspace, "extract-home"));
    EXPECT_EQ(decode<PruneResult>(site.prune().state).doubt, "");
    EXPECT_EQ(listKeys(site.store, stored::kManifests.folder()).size(), is_decided ? 6 : 3);
    EXPECT_EQ(site.repository.snapshots().size(), is_decided ? 6 : 3);
    return killed;
  });
}

TEST(Extract, KeepsItsContentsBesideAPruneThatWasPausedAtAnyCall) {
  sweep([](ErasingSite& site, uint64_t call) {
    const ObjectId project{1, 1};
    site.put(kObjectsTable, recordKey(project), encodeRecord({{.type = FileType::kDirectory}}));
    site.put(kObjectsTable, listedKey(project, 0, UINT64_MAX), {});
    site.put(kObjectsTable, backlinkKey(project, Site::kRoot, "p"), {});
    site.put(kNamesTable, nameKey(Site::kRoot, "p"), encodeName({project, FileType::kDirectory}));
    site.directories = 1;
    const auto name = [&](ObjectId parent, bool deleted) {
      site.put(kObjectsTable, backlinkKey({2, 1}, parent, "1"), {}, deleted);
      site.put(kNamesTable, nameKey(parent, "1"), encodeName({{2, 1}, FileType::kRegular}), deleted);
    };
    name(Site::kRoot, true);
    name(project, false);
    const std::string origin = site.publish();
    name(project, true);
    site.remove(1);
    site.publish();

    const auto extractAndForget = [&] {
      site.drive(makeExtract, kExtractKind, ExtractParameters{"home", "home.long", {"/p"}, {origin}});
      site.keepLast(1);
      site.store.hides = [](const std::string& key) { return key.find("home.long") != std::string::npos; };
    };
    const bool paused = site.interrupt(call, extractAndForget, [&] { site.prune(0); });
    site.store.hides = [](auto&) { return false; };
    site.prune(0);
    if (paused)
      EXPECT_EQ(site.read(site.repository.findSnapshot("latest", "home.long")).at(1), site.saved.at(origin).at(1));
    return paused;
  });
}

}  // namespace
}  // namespace sheaf
