#include "backup/night_plan.h"

#include <gtest/gtest.h>

#include "backup/run/filter.h"

namespace sheaf {
namespace {

// A night after a complete one, with a lasting log.
class ChooseNight : public testing::Test {
 protected:
  NightNeed need() const { return std::get<NightNeed>(chooseNight(facts)); }
  NightPlan plan() const { return std::get<NightPlan>(chooseNight(facts)); }
  void cutLastLookShort() {
    parameters.has_deadline = last.rescan_cut_short = true;
    base->pending = 1;
  }

  BackupParameters parameters;
  std::optional<SnapshotInfo> base = SnapshotInfo{};
  Handover last{.rules = describeRules(parameters), .logs = LogsResume{}};
  NightFacts facts{parameters, base, last, NightFacts::kLasting};
};

TEST_F(ChooseNight, FollowsALogThatHasNoGap) {
  EXPECT_EQ(need(), NightNeed::kLogs);
  facts.logs = NightFacts::Logs{true};
  EXPECT_EQ(plan(), NightPlan{BackupMode::kLog});
  facts.logs->flaw = "a gap";
  EXPECT_EQ(plan(), (NightPlan{BackupMode::kRescan, "a gap"}));
}

TEST_F(ChooseNight, RescansForWhatNoLogShows) {
  facts.logs = NightFacts::Logs{true};
  for (bool* cause : {&parameters.rescan, &parameters.exclude_caches, &last.rescan_cut_short, &last.may_lack_names,
                      &last.rescan_progress.missed_name}) {
    *cause = true;
    EXPECT_EQ(plan().mode, BackupMode::kRescan);
    EXPECT_NE(plan().reason, "");
    *cause = false;
  }
}

TEST_F(ChooseNight, PutsOffARescanRightAfterAFullRunThatHasLeftWork) {
  facts.logs = NightFacts::Logs{true};
  parameters.has_deadline = parameters.rescan = last.stores_again = true;
  base->pending = 1;
  EXPECT_TRUE(plan().puts_off_rescan);
  base->mode = BackupMode::kLog;
  EXPECT_EQ(plan().scan, BackupMode::kRescan);
}

TEST_F(ChooseNight, ScansAfterTheDaysChangesOnlyWithADeadlineAndALogThatTellsAll) {
  facts.logs = NightFacts::Logs{true};
  parameters.full = true;
  EXPECT_EQ(plan(), NightPlan{BackupMode::kFull});
  parameters.has_deadline = true;
  EXPECT_EQ(plan(),
            (NightPlan{.mode = BackupMode::kLog, .marks_all = true, .marked = true, .scan = BackupMode::kFull}));
  for (bool* doubt : {&last.rescan_cut_short, &last.may_lack_names, &last.rescan_progress.missed_name,
                      &parameters.exclude_caches, &facts.steps_back}) {
    *doubt = true;
    EXPECT_EQ(plan(), NightPlan{BackupMode::kFull});
    *doubt = false;
  }
  facts.logs->flaw = "a gap";
  EXPECT_EQ(plan(), NightPlan{BackupMode::kFull});
}

TEST_F(ChooseNight, AFirstNightExplainsOnlyALogThatItCannotUse) {
  base.reset();
  facts.logs = NightFacts::Logs{false, "why not"};
  facts.log = NightFacts::kNone;
  EXPECT_EQ(plan(), NightPlan{BackupMode::kFull});
  facts.log = NightFacts::kUnusable;
  EXPECT_EQ(plan(), (NightPlan{BackupMode::kFull, "why not"}));
}

TEST_F(ChooseNight, ANightWithAListOpensNoLastingLog) {
  parameters.changes.emplace();
  EXPECT_EQ(need(), NightNeed::kListFlaw);
  facts.list_flaw = "";
  EXPECT_EQ(plan(), NightPlan{BackupMode::kList});
  facts.list_flaw = "no end";
  EXPECT_EQ(plan(), (NightPlan{BackupMode::kRescan, "no end"}));
  facts.log = NightFacts::kThisRun;
  EXPECT_EQ(need(), NightNeed::kLogs);
}

TEST_F(ChooseNight, AnOpenLookGoesOnWithoutTheLogUnlessTheRulesHaveChanged) {
  cutLastLookShort();
  last.rescan_progress.open = true;
  EXPECT_TRUE(resumesRescan(facts));
  EXPECT_EQ(plan().mode, BackupMode::kRescan);
  parameters.excludes = {"new"};
  EXPECT_FALSE(resumesRescan(facts));
}

TEST_F(ChooseNight, ALookThatLacksOnlyItsProofGivesWayToANewOneBeforeDamageIsMended) {
  cutLastLookShort();
  last.rescan_progress.open = facts.has_damage = true;
  EXPECT_FALSE(resumesRescan(facts));
  base->pending = 2;
  EXPECT_TRUE(resumesRescan(facts));
}

TEST_F(ChooseNight, ARescanThatWasCutShortGoesOnFromTheLog) {
  cutLastLookShort();
  facts.logs = NightFacts::Logs{true};
  EXPECT_EQ(plan(), (NightPlan{.mode = BackupMode::kLog, .marks_all = true, .marked = true}));
  last.rescan_progress = {.marked = true, .gaps = 1};
  EXPECT_EQ(need(), NightNeed::kUnseen);
  facts.has_unseen = true;
  EXPECT_EQ(plan(), (NightPlan{.mode = BackupMode::kLog, .marked = true, .gaps = 1}));
  facts.has_unseen = false;
  EXPECT_EQ(plan(), NightPlan{BackupMode::kLog});
  facts.logs->flaw = "a gap";
  EXPECT_EQ(plan().mode, BackupMode::kRescan);
  EXPECT_EQ(plan().gaps, 2);
}

}  // namespace
}  // namespace sheaf
