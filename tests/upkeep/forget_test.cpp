// What no policy may forget, and removing a source.

#include "base/retry.h"
#include "repository/holds.h"
#include "source/view.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string night(Site& site, Verdict verdict = Verdict::kComplete) {
  for (uint64_t file = 0; file < 10; ++file) site.write(file, 2000);
  return site.publish(verdict);
}

std::vector<std::string> listed(Site& site) {
  std::vector<std::string> ids;
  for (const SnapshotInfo& info : site.repository.snapshots()) ids.push_back(info.id);
  return ids;
}

TEST(Forget, AClockThatFellBackCostsNeitherTheOlderNorTheNewerSnapshots) {
  constexpr int64_t kDay = 86400;
  std::vector<SnapshotInfo> snapshots;
  for (const int64_t day : {20000, 20001, 20002, 100, 101, 102}) {
    snapshots.push_back({.id = std::to_string(day), .started = {day * kDay}});
  }
  for (const RetentionPolicy& policy :
       {RetentionPolicy{{2}}, RetentionPolicy{{0, 0, 2}}, RetentionPolicy{.within = {Age{.hours = 36}}}}) {
    std::string kept;
    for (const auto& reasons : applyPolicy(policy, snapshots, {20003 * kDay})) kept += reasons.empty() ? '-' : 'k';
    EXPECT_EQ(kept, "-kk-kk");
  }
}

TEST(Forget, ASnapshotThatIsDatedBeforeItsPredecessorNeverTakesAPeriodAlone) {
  constexpr int64_t kDay = 86400;
  // Some time on 15 January 2024, wherever the test runs.
  constexpr int64_t kStart = 1705320000;
  std::vector<SnapshotInfo> snapshots;
  for (const int64_t day : {-40, 0, 20, 1, 21, 22, 50, 80}) {
    snapshots.push_back({.id = std::to_string(day), .started = {kStart + day * kDay}});
    const auto reasons = applyPolicy({{0, 0, 0, 0, kUnlimited}}, snapshots, {kStart + 99 * kDay});
    for (size_t i = reasons.size(); i-- > 0;) {
      if (reasons[i].empty()) snapshots.erase(snapshots.begin() + static_cast<ptrdiff_t>(i));
    }
  }
  EXPECT_EQ(std::ranges::count(snapshots, "0", &SnapshotInfo::id), 1);
  EXPECT_EQ(std::ranges::count(snapshots, "21", &SnapshotInfo::id), 0);
}

TEST(Forget, TheNightsBetweenTwoJumpsOfTheClockStay) {
  constexpr int64_t kDay = 86400;
  std::vector<SnapshotInfo> snapshots;
  for (const int64_t day : {30000, 30001, 20000, 20001, 20002, 100, 101})
    snapshots.push_back({.id = std::to_string(day), .started = {day * kDay}});
  std::string kept;
  for (const auto& reasons : applyPolicy({{0, 0, 2}}, snapshots, {20003 * kDay})) kept += reasons.empty() ? '-' : 'k';
  EXPECT_EQ(kept, "kk-kkkk");
}

TEST(Forget, TheNameOfALostEntryIsNoPrefixOfAnother) {
  const std::vector<Listed> listing{{"s", 1, "lost.s.1"}, {"s", 12, "lost.s.12"}};
  EXPECT_EQ(findListed(listing, "lost.s.1").sequence, 1);
}

TEST(Forget, TheLastSnapshotsOfALostFilesystemGoOnlyByName) {
  simulate(1, [] {
    Site site;
    site.filesystem = "old";
    night(site);
    const std::string complete = night(site);
    const std::string partial = night(site, Verdict::kPartial);
    site.filesystem = "new";
    night(site);
    const std::string newest = night(site);
    site.keepLast(1);
    EXPECT_THAT(listed(site), ElementsAre(complete, partial, newest));
    forget(site.repository, {.names = {complete, partial}});
    EXPECT_THAT(listed(site), ElementsAre(newest));
  });
}

TEST(Hold, NoPolicyOrNameForgetsAHeldSnapshot) {
  simulate(1, [] {
    Site site;
    const std::string held = night(site);
    placeHold(site.repository, site.repository.findSnapshot(held), "lawsuit");
    const std::string newest = night(site);
    site.keepLast(1);
    EXPECT_THAT(errorOf([&] { forget(site.repository, {.names = {held}}); }).what(), HasSubstr("lawsuit"));
    EXPECT_THAT(errorOf([&] { forget(site.repository, {.source = "home", .all = true}); }).what(), HasSubstr("held"));
    EXPECT_THAT(listed(site), ElementsAre(held, newest));
    releaseHolds(site.repository, readListing(site.repository).front());
    site.keepLast(1);
    EXPECT_THAT(listed(site), ElementsAre(newest));
  });
}

TEST(Hold, ABriefOneThatIsLeftBehindLapses) {
  simulate(1, [] {
    Site site;
    const std::string held = night(site);
    const std::string newest = night(site);
    within(1h, [&] { holdBriefly(site.repository, site.repository.findSnapshot(held), "", [] { Signal().wait(); }); });
    site.keepLast(1);
    EXPECT_THAT(listed(site), ElementsAre(held, newest));
    sleepFor(24h);
    site.keepLast(1);
    EXPECT_THAT(listed(site), ElementsAre(newest));
  });
}

TEST(Hold, TwoThatComeTooLateDoNotVouchForEachOther) {
  simulate(1, [] {
    Site site;
    const SnapshotInfo first = site.repository.findSnapshot(night(site));
    night(site);
    site.keepLast(1);
    site.prune();
    site.store.before = [](auto, auto&) { sleepFor(1ms); };
    parallelFor(2, 2, [&](size_t) {
      EXPECT_FALSE(tolerate(Fault::kNotFound, [&] { placeHold(site.repository, first, ""); }));
    });
    EXPECT_EQ(listed(site).size(), 1);
  });
}

TEST(Hold, ARepairDoesNotBringOneBackThatIsBeingReleased) {
  simulate(1, [] {
    Site site;
    placeHold(site.repository, site.repository.findSnapshot(night(site)), "");
    const Listed held = readListing(site.repository).front();
    bool repaired = false;
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "remove" && key == held.holds.front() && !std::exchange(repaired, true))
        completePair(site.store, key);
    };
    releaseHolds(site.repository, held);
    EXPECT_TRUE(repaired);
    EXPECT_TRUE(readListing(site.repository).front().holds.empty());
  });
}

TEST(Forget, ASnapshotWhoseTombstoneIsNotYetListedDoesNotCountAsKept) {
  simulate(1, [] {
    Site site;
    const std::string oldest = night(site);
    const std::string second = night(site);
    const std::string newest = night(site);
    site.store.before = [](std::string_view call, const std::string&) {
      if (call == "remove") fail(Fault::kUsage, "killed");
    };
    EXPECT_FALSE(tolerate(Fault::kUsage, [&] { forget(site.repository, {.names = {second}}); }));
    site.store.before = [](auto, auto&) {};
    site.store.listing_lag = 30s;
    site.store.hides = [](const std::string& key) { return key.ends_with(".forgotten"); };
    site.keepLast(2);
    site.store.hides = [](const std::string&) { return false; };
    EXPECT_THAT(listed(site), ElementsAre(oldest, newest));
  });
}

TEST(Forget, ViewsOfOneTreeAreOneFilesystem) {
  simulate(1, [] {
    Site site;
    for (const char* instance : {"monday", "tuesday", "wednesday"}) {
      site.filesystem = "tree" + Bytes(kInstanceMark) + instance;
      night(site);
    }
    site.keepLast(1);
    EXPECT_EQ(listed(site).size(), 1);
  });
}

TEST(Hold, OneThatRacesWithForgetAndPruneEitherFailsOrKeepsEverything) {
  std::map<bool, int> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    simulate(seed, [&] {
      Site site;
      const SnapshotInfo first = site.repository.findSnapshot(night(site));
      night(site);
      site.store.before = [](auto, auto&) { sleepFor((randomNumber() % 8 == 0 ? randomNumber() % 100 : 1) * 1ms); };
      Group group;
      group.spawn([&] {
        site.keepLast(1);
        // A hold that comes too late shows for a moment, and may stop the prune.
        tolerate(Fault::kFailed, [&] { site.prune(); });
      });
      sleepFor(randomNumber() % 200 * 1ms);
      const bool held = tolerate(Fault::kNotFound, [&] { placeHold(site.repository, first, ""); });
      group.wait();
      ++outcomes[held];
      site.prune();
      EXPECT_EQ(listed(site).size(), held ? 2 : 1) << seed;
      site.expectAllRestore();
    });
  }
  EXPECT_GT(std::min(outcomes[false], outcomes[true]), 10);
}

TEST(Forget, ASourceCanBeRemovedAndItsNameUsedAgain) {
  simulate(1, [] {
    Site site;
    night(site);
    night(site);
    openRun(site.workspace, "backup-home", "backup", {});
    const ForgetOptions all{.source = "home", .all = true};
    EXPECT_THAT(errorOf([&] { forget(site.repository, all); }).what(), HasSubstr("is open"));
    abortRun(site.workspace, "backup-home");
    EXPECT_EQ(forget(site.repository, all).decisions.size(), 2);
    EXPECT_FALSE(site.repository.newest("home"));

    // It may have opened just before the removal.
    openRun(site.workspace, "backup-home", "backup", {});
    site.prune();
    EXPECT_GT(site.store.sizeOf("packs/"), 20000);
    abortRun(site.workspace, "backup-home");
    site.prune();
    EXPECT_EQ(site.store.sizeOf("packs/") + site.store.sizeOf("manifests/"), 0);

    site.ledger->remove("heads/home");
    site.repository.rebuildHeads();
    EXPECT_EQ(site.repository.nextSequence("home"), 3);
    EXPECT_EQ(decode<PruneResult>(site.prune().state).refusal, "");
    EXPECT_TRUE(site.check().empty());
  });
}

TEST(Forget, NoPolicyDropsASnapshotWhoseFilesystemIsUnknown) {
  simulate(1, [] {
    Site site;
    const SnapshotInfo first = site.repository.findSnapshot(site.publish());
    site.publish();
    site.flipWithTwin(first.manifest, 30);
    EXPECT_EQ(forget(site.repository, {.policy = {{1}}}).problems.size(), 1);
    EXPECT_EQ(site.repository.snapshots().size(), 2);
    forget(site.repository, {.names = {first.id}});
    EXPECT_EQ(site.repository.snapshots().size(), 1);
  });
}

TEST(Forget, KeepsADoubtedNightThoughAnotherHasPrunedTheNewestThatItKnows) {
  simulate(1, [] {
    Site site;
    const std::string doubted = site.publish();
    const auto night = [&] {
      site.amend = [&](Snapshot& next) {
        next.facts.doubts = {{.snapshot = doubted, .since = wallClock(), .anywhere = true}};
      };
      site.publish();
    };
    night();
    placeHold(site.repository, site.repository.findSnapshot("latest"), "court");
    night();
    bool is_overtaken = false;
    site.store.before = [&](std::string_view, const std::string& key) {
      if (!key.starts_with("manifests/") || std::exchange(is_overtaken, true)) return;
      night();
      site.keepLast(1);
      site.prune();
    };
    site.keepLast(1);
    EXPECT_TRUE(is_overtaken);
    EXPECT_EQ(site.repository.snapshots().front().id, doubted);
  });
}

}  // namespace
}  // namespace sheaf
