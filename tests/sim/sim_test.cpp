// A quick share of the simulator's seeds, and the tests of the simulator itself.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "sim/retention.h"
#include "sim/simulation.h"
#include "upkeep/site.h"

namespace sheaf::sim {
namespace {

// Requires that all seeds pass, and returns what happened in them.
std::map<std::string, uint64_t> sweep(Workload workload, const char* name, uint64_t seeds, uint64_t first = 0) {
  std::map<std::string, uint64_t> seen;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    const Trial trial = simulate(workload, seed);
    EXPECT_EQ(trial.failure, "") << "replay it: simulate " << name << " --trace --seed " << seed;
    seen.insert(trial.seen.begin(), trial.seen.end());
  }
  return seen;
}

// Any new stage or request changes what each seed draws, so a rare event may take more seeds than those.
void sweepUntilSeen(Workload workload, const char* name, uint64_t seeds, const std::vector<std::string>& events) {
  auto seen = sweep(workload, name, seeds);
  uint64_t next = seeds;
  for (const std::string& event : events) {
    while (!seen.contains(event) && next < 10 * seeds) seen.merge(sweep(workload, name, 1, next++));
    EXPECT_TRUE(seen.contains(event)) << event;
  }
}

TEST(Simulator, TheEngineKeepsEveryAcknowledgedEntry) {
  const auto seen = sweep(tallyWorkload, "tally", 400);
  for (const char* event :
       {"steal", "takeover", "two shards at once", "refused commit", "late request", "late answer", "doubled request",
        "spent key", "lost write", "fill the disk", "time without a driver", "cache", "wrong bytes from a cache"}) {
    EXPECT_TRUE(seen.contains(event)) << event;
  }
}

TEST(Simulator, BackgroundTasksOutlastStagesJobsAndLeads) {
  sweepUntilSeen(backgroundTasksWorkload, "errands", 60, {"errands stolen", "errands taken over"});
}

TEST(Simulator, BackgroundTasksOutliveALostOrOldLedger) {
  sweepUntilSeen(backgroundTasksWithoutLedgerWorkload, "errands-ledger", 10,
                 {"lost ledger", "old ledger", "errands kept"});
}

TEST(Simulator, LargeBackgroundTasksAreSeldomStored) { sweep(largeBackgroundTasksWorkload, "errands-large", 2); }

TEST(Simulator, TasksDoNotHeapUpWhileTheirServerIsDown) { sweepUntilSeen(heapWorkload, "heap", 4, {"full walker"}); }

TEST(Simulator, BackgroundTasksAreSalvagedAndWindDown) {
  sweepUntilSeen(cutBackgroundTasksWorkload, "errands-cut", 10, {"poison", "deadline"});
}

TEST(Simulator, BackgroundTasksGetJustWhatTheStageLeaves) {
  sweepUntilSeen(backgroundPriorityWorkload, "errands-priority", 8, {"cap"});
}

TEST(Simulator, ASlowJobDoesNotSetTheLengthOfARun) {
  EXPECT_TRUE(sweep(stragglerWorkload, "straggler", 80).contains("slow job"));
}

TEST(Simulator, TasksLeaveAMachineThatHasLostTheSource) {
  EXPECT_TRUE(sweep(lostSourceWorkload, "lost-source", 20).contains("lost source"));
}

TEST(Simulator, ARunOutlivesALostOrOldLedger) {
  const auto seen = sweep(lostLedgerWorkload, "lost-ledger", 40);
  for (const char* event : {"lost ledger", "old ledger", "work kept"}) EXPECT_TRUE(seen.contains(event)) << event;
}

TEST(Simulator, OneMachinesLostLinkCostsNoFile) {
  EXPECT_TRUE(sweep(lostLinkWorkload, "lost-link", 20).contains("lost link"));
}

TEST(Simulator, ALinkThatMostMachinesLoseCostsNoFile) {
  EXPECT_TRUE(sweep(lostRackWorkload, "lost-rack", 20).contains("lost link"));
}

TEST(Simulator, EveryNightEndsInTimeWithTheDaysChanges) {
  sweepUntilSeen(deadlinesWorkload, "deadlines", 30,
                 {"pending work", "new data", "damage", "--full", "--rescan", "slow link", "far store", "slow command",
                  "dead data server", "dead metadata server", "clock steps back"});
}

TEST(Simulator, ASlowMachineCostsLittleEvenIfItHasMostJobs) { sweep(largeStragglerWorkload, "large-straggler", 30); }

// A known issue: it gives up the role only after it has stored two stages slowly.
TEST(Simulator, ALeadWithASlowWayToTheStoreCostsLittle) {
  bool cost_much = false;
  for (uint64_t seed = 0; seed < 20 && !cost_much; ++seed)
    cost_much = simulate(slowLeadWorkload, seed).failure.starts_with("a slow machine cost");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cost_much), "cost_much");
}

TEST(Simulator, ManyMachinesWaitOnceForAServerThatIsDown) { sweep(wideOutageWorkload, "wide-outage", 3); }

TEST(Simulator, NoMachineLeadsTwiceBehindAFrozenServer) { sweep(frozenServerWorkload, "frozen-server", 2); }

TEST(Simulator, TheWaitForAFrozenServerDoesNotGrowWithTheMachines) {
  EXPECT_FALSE(simulate(frozenServerWorkload, 0).seen.contains("long wait"));
}

// A known issue: each machine leads once first.
TEST(Simulator, TheWaitForAFrozenServerOfAMountDoesNotGrowWithTheMachines) {
  const bool waited_long = simulate(frozenServerOfMountWorkload, 0).seen.contains("long wait");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(waited_long), "waited_long");
}

TEST(Simulator, ALostLinkAfterARestartIsNotBlamedOnFiles) {
  EXPECT_TRUE(sweep(restartThenLostLinkWorkload, "restart-lost-link", 3).contains("lost link"));
}

TEST(Simulator, ALeadThatHasOutwaitedARestartIsNoWitnessOfALostLink) {
  for (const uint64_t seed : {384, 439, 496}) sweep(restartThenLostLinkWorkload, "restart-lost-link", 1, seed);
}

TEST(Simulator, NoMachineStandsIdleOnceAServerIsBack) {
  EXPECT_TRUE(sweep(shortOutageWorkload, "short-outage", 12).contains("recovery"));
}

// In these, a machine loses its shard to a copy, or meets the outage as the lead.
TEST(Simulator, AMachineWithoutAProbeWorksAgainWhenItsServerIsBack) {
  for (const uint64_t seed : {4'500'008, 4'500'042, 4'500'112, 4'500'196, 4'500'327})
    sweep(shortOutageWorkload, "short-outage", 1, seed);
}

TEST(Simulator, NoJobKeepsAStageThatTheLedgerHasLost) {
  EXPECT_TRUE(sweep(lostStageWorkload, "lost-stage", 80).contains("old ledger"));
}

TEST(Simulator, ABackupOutlivesAnyEarlierLedgerAndAnyCommand) {
  sweepUntilSeen(oldLedgerWorkload, "old-ledger", 60,
                 {"lost while open", "lost while publishing", "rebuilt ledger", "prune"});
}

TEST(Simulator, NoSnapshotChangesAfterItsLeadWasPaused) {
  sweepUntilSeen(latePublisherWorkload, "late-publisher", 40, {"lost while publishing", "rebuilt ledger", "prune"});
}

TEST(Simulator, ARunThatAPruneTookForDeadStaysSo) {
  sweepUntilSeen(revivedRunWorkload, "revived-run", 30,
                 {"revived while open", "revived while publishing", "pruned without room"});
}

TEST(Simulator, AHoldBesideAnErasureIsRefusedOrKept) {
  sweepUntilSeen(lateHoldWorkload, "late-hold", 6, {"late hold", "hold refused"});
}

TEST(Simulator, ANewLeadHearsOfACommitThatTheLedgerHasLost) { sweep(oldLedgerWorkload, "old-ledger", 1, 91019071); }

TEST(Simulator, AStuckTaskIsRunAgainUnderACap) {
  EXPECT_TRUE(sweep(stuckUnderCapWorkload, "stuck", 30).contains("stuck task"));
}

TEST(Simulator, ALeadThatStallsInEachPlanIsGivenMoreTime) { sweep(stallingLeadWorkload, "stalling-lead", 10); }

TEST(Simulator, ALeadBehindAFirewallKeepsNoMachineIdle) {
  EXPECT_TRUE(sweep(firewallWorkload, "firewall", 30).contains("lead behind a firewall"));
}

TEST(Simulator, ALostJobHasASuccessorInTimeOnASaturatedStore) {
  EXPECT_TRUE(sweep(takeoverWorkload, "takeover", 30).contains("successor"));
  // These lose the lead's machine, with the store nearly a second behind.
  for (const uint64_t seed : {670000059, 670000772, 670001133, 670003116}) sweep(takeoverWorkload, "takeover", 1, seed);
}

TEST(Simulator, ANightsLostLeadHasASuccessorInTimeOnASaturatedStore) {
  EXPECT_TRUE(sweep(nightTakeoverWorkload, "night-takeover", 60).contains("successor"));
}

TEST(Simulator, ANightWaitsOnceForAServerThatIsDown) {
  EXPECT_TRUE(sweep(outageWorkload, "outage", 12).contains("server given up"));
}

// In shares, since all seeds in one test would hold up the end of a run under a sanitizer.
constexpr uint64_t kNightSeeds = 120;
constexpr uint64_t kNightShare = 20;

using LaterNights = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Simulator, LaterNights, testing::Range(kNightShare, kNightSeeds, kNightShare));

TEST_P(LaterNights, KeepThePromises) { sweep(nightsWorkload, "nights", kNightShare, GetParam()); }

TEST(Simulator, NightsKeepThePromises) {
  auto seen = sweep(nightsWorkload, "nights", kNightShare);
  uint64_t next = kNightShare;
  for (const char* event : {"steal",
                            "takeover",
                            "snapshot",
                            "aborted run",
                            "restore",
                            "forgotten",
                            "objects pruned",
                            "packs rewritten",
                            "false absence",
                            "twin left over",
                            "full run",
                            "short night",
                            "source server down",
                            "slow source server",
                            "forget beside a restore",
                            "sweep beside a night",
                            "miss mended by a second backup",
                            "power cut between nights",
                            "power cut in a night",
                            "errands taken over",
                            "excludes",
                            "new excludes",
                            "upgrade",
                            "lists",
                            "first copy",
                            "later copy",
                            "two prunes at once",
                            "prune beside a copy",
                            "drill",
                            "power cut of the target",
                            "power cut of the target's data",
                            "edit during a restore"}) {
    while (!seen.contains(event) && next < kNightSeeds) seen.merge(sweep(nightsWorkload, "nights", 1, next++));
    EXPECT_TRUE(seen.contains(event)) << event;
  }
}

// In each, a night closes before it has looked up a name that a move has taken out of an exclude rule's reach.
TEST(Simulator, ALookupThatIsCutShortMakesNoBlindPlace) {
  for (const uint64_t seed : {9411074, 9700234, 9701165}) EXPECT_EQ(simulate(nightsWorkload, seed).failure, "") << seed;
}

// A rescan begins while a metadata server is down, and ends on a healthy night, after directories have changed.
TEST(Simulator, ARescanThatLackedTheLogMayEndUnproved) { sweep(nightsWorkload, "nights", 1, 71003367); }

// A power cut takes a walker's note on a directory that was there, just before the walker would change that.
TEST(Simulator, ARestoreInPlaceOutlivesALostNote) { sweep(nightsWorkload, "nights", 1, 5027); }

TEST(Simulator, OnlyARestoreRecallsAndWithinItsWindow) {
  sweepUntilSeen(tapeWorkload, "tape", 40,
                 {"recall", "recall after expiry", "repeated request", "objects pruned", "first copy", "drill"});
}

TEST(Simulator, ErasuresAndExtractsTakeJustWhatWasChosen) {
  sweepUntilSeen(
      erasuresWorkload, "erasures", 40,
      {"erased", "owner erased", "erased everywhere", "kept elsewhere", "names elsewhere", "old path in ~lost",
       "extract", "night after an erasure", "every block opened", "takeover", "sifted pull", "partial pull"});
}

TEST(Simulator, FindsEachPlantedBugOfErasing) {
  constexpr uint64_t kMostSeeds = 1000;
  for (const Plant plant : {Plant::kErasureBesideBackup, Plant::kPruneOverlooksErasure}) {
    uint64_t seed = 0;
    while (seed < kMostSeeds && simulate(erasuresWorkload, seed, plant).failure.empty()) ++seed;
    EXPECT_LT(seed, kMostSeeds) << static_cast<int>(plant);
    EXPECT_EQ(simulate(erasuresWorkload, seed).failure, "");
  }
}

TEST(Simulator, ASeedReplaysExactly) {
  for (const Workload workload : {tallyWorkload, nightsWorkload}) {
    for (uint64_t seed = 0; seed < 5; ++seed) {
      EXPECT_EQ(simulate(workload, seed).fingerprint, simulate(workload, seed).fingerprint) << seed;
    }
    EXPECT_NE(simulate(workload, 0).fingerprint, simulate(workload, 1).fingerprint);
  }
}

TEST(Simulator, FindsEachPlantedBug) {
  constexpr uint64_t kMostSeeds = 1000;
  for (const Plant plant : {Plant::kAckBeforeSync, Plant::kNoFencing, Plant::kStealDropsTask, Plant::kPhaseEndsEarly,
                            Plant::kListLosesSegment}) {
    uint64_t seed = 0;
    while (seed < kMostSeeds && simulate(tallyWorkload, seed, plant).failure.empty()) ++seed;
    EXPECT_LT(seed, kMostSeeds) << static_cast<int>(plant);
    EXPECT_EQ(simulate(tallyWorkload, seed).failure, "");
  }
}

TEST(Simulator, FindsASweepWhoseFindingsAreLost) {
  const auto keepsAMiss = [](uint64_t seed) {
    return simulate(nightsWorkload, seed, Plant::kSweepForgetsFindings).failure.ends_with("an unlogged change");
  };
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(uint64_t{0}, uint64_t{1000}), keepsAMiss));
}

TEST(Simulator, FindsAPruneThatTakesAnothersBundle) {
  constexpr uint64_t kMostSeeds = 1000;
  const auto losesABundle = [](uint64_t seed) {
    return simulate(nightsWorkload, seed, Plant::kBundleWithoutRowsGoes).failure.ends_with(".bundle is missing");
  };
  uint64_t seed = 0;
  while (seed < kMostSeeds && !losesABundle(seed)) ++seed;
  EXPECT_LT(seed, kMostSeeds);
  EXPECT_EQ(simulate(nightsWorkload, seed).failure, "");
}

TEST(Simulator, FindsALostTwin) {
  constexpr uint64_t kMostSeeds = 100;
  uint64_t seed = 0;
  while (seed < kMostSeeds && !simulate(nightsWorkload, seed, Plant::kTwinGoesMissing).failure.ends_with("its twin"))
    ++seed;
  EXPECT_LT(seed, kMostSeeds);
}

TEST(Simulator, FindsAPruneThatOverlooksARun) {
  constexpr uint64_t kMostSeeds = 1000;
  for (const Plant plant : {Plant::kPruneOverlooksBackup, Plant::kPruneOverlooksCopy, Plant::kPruneOverlooksRestore}) {
    uint64_t seed = 0;
    while (seed < kMostSeeds && simulate(nightsWorkload, seed, plant).failure.empty()) ++seed;
    EXPECT_LT(seed, kMostSeeds) << static_cast<int>(plant);
    EXPECT_EQ(simulate(nightsWorkload, seed).failure, "");
  }
}

// The simulated filesystem has no errors, so these nights are made up.
TEST(Sim, ForgetAgreesWithTheModelAmongErrorsAndBlindPlaces) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    sheaf::simulate(seed, [&] {
      ::sheaf::Site site;
      for (int night = 0; night < 12; ++night, sleepFor(24h)) {
        Forgetting forgetting{.before = site.repository.snapshots(), .kept = 1 + randomNumber() % 3};
        site.amend = [&](Snapshot& snapshot) {
          SnapshotInfo& info = snapshot.info;
          info.started = info.finished = wallClock();
          info.errors = info.verdict == Verdict::kPartial ? 1 : 0;
          info.supersedes = info.verdict == Verdict::kIncomplete && randomNumber() % 2 == 0;
          snapshot.facts.doubts.clear();
          for (const SnapshotInfo& earlier : forgetting.before) {
            if (randomNumber() % 4 != 0) continue;
            snapshot.facts.doubts.push_back({.snapshot = earlier.id, .since = info.started, .anywhere = true});
            forgetting.doubts.emplace(info.id, earlier.id);
          }
          forgetting.before.push_back(info);
        };
        site.publish(static_cast<Verdict>(randomNumber() % 3));
        for (const SnapshotInfo& info : site.repository.snapshots())
          forgetting.saved[info.sequence] = savedTimes(site.repository, info);
        site.keepLast(forgetting.kept);
        std::set<uint64_t> left;
        for (const SnapshotInfo& info : site.repository.snapshots()) left.insert(info.sequence);
        EXPECT_NO_THROW(checkForgetting(forgetting, left)) << "seed " << seed;
      }
    });
  }
}

}  // namespace
}  // namespace sheaf::sim
