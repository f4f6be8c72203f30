#include "backup/night_plan.h"

#include "backup/run/filter.h"

namespace sheaf {
namespace {

bool isFull(const NightFacts& facts) {
  return !facts.base || facts.steps_back || (facts.parameters.full && !facts.last.full_goes_on);
}

bool maySpreadRescan(const NightFacts& facts) {
  return facts.base && !facts.steps_back && facts.parameters.has_deadline &&
         facts.last.rules == describeRules(facts.parameters) && !facts.last.may_lack_names &&
         facts.view_made.value_or(facts.last.rescan_progress.began) >= facts.last.rescan_progress.began;
}

// False if the last night's rescan is of no use to this one.
bool mayGoOn(const NightFacts& facts) { return !isFull(facts) && maySpreadRescan(facts); }

// Whether the log tells all that has changed, so that a look at the tree can wait until that is saved.
bool mayScanAfterChanges(const NightFacts& facts, const NightFacts::Logs& logs) {
  const RescanProgress& last = facts.last.rescan_progress;
  return facts.log == NightFacts::kLasting && logs.logged && !logs.flaw && maySpreadRescan(facts) &&
         !last.missed_name && (!facts.last.rescan_cut_short || last.marked);
}

NightPlan scanAfterChanges(const NightFacts& facts, BackupMode kind, std::string reason) {
  const RescanProgress& last = facts.last.rescan_progress;
  return {.mode = BackupMode::kLog,
          .reason = std::move(reason),
          .marks_all = true,
          .marked = true,
          .gaps = last.marked ? last.gaps : 0,
          .scan = kind};
}

// What is pending would be read before anything shows that it is excluded now.
bool logServesNewRules(const NightFacts& facts) {
  return facts.base && facts.base->pending == 0 && facts.log == NightFacts::kLasting && !facts.parameters.changes &&
         changedAnchoredPatterns(facts.last.rules, facts.parameters);
}

// Whatever a log or a list says.
std::optional<std::string> reasonToWalk(const NightFacts& facts) {
  if (resumesRescan(facts)) return "it goes on with the rescan of an earlier night";
  if (facts.parameters.rescan) return "--rescan was given";
  if (facts.last.rescan_progress.put_off) return "--rescan was given to the last run, which had other work first";
  if (facts.last.rescan_cut_short) return "the last run closed before its rescan had ended";
  if (facts.last.rules != describeRules(facts.parameters) && !logServesNewRules(facts))
    return "the rules for what is left out have changed";
  if (facts.last.may_lack_names && facts.base && facts.base->edition > 0)
    return "names have been erased from the last snapshot";
  if (facts.last.may_lack_names) return "the last snapshot was made by an older release, and may lack names or changes";
  return std::nullopt;
}

// After another. Nights that gaps keep sending back to the root do as if there were no lasting log.
uint32_t gapsOfRescan(const NightFacts& facts) {
  const RescanProgress& rescan_progress = facts.last.rescan_progress;
  // Nights that did without the log have no place in it. If it has kept their reader, it gets another try.
  const bool has_recovered = rescan_progress.gaps >= kMostGaps && !facts.last.logs && !rescan_progress.lost_reader;
  return facts.base->pending > 0 && !has_recovered ? rescan_progress.gaps + 1 : 0;
}

}  // namespace

bool resumesRescan(const NightFacts& facts) {
  if (!mayGoOn(facts) || !facts.last.rescan_progress.open) return false;
  // With only the root's note left, mending could fill a night that takes no look at the day's changes.
  return !facts.has_damage || facts.base->pending > 1 || !facts.last.tables.unscanned.empty();
}

std::variant<NightNeed, NightPlan> chooseNight(const NightFacts& facts) {
  const Handover& last = facts.last;
  const bool full = isFull(facts);
  const bool resumes = resumesRescan(facts);
  const bool has_list = facts.parameters.changes.has_value();
  std::optional<std::string> reason = reasonToWalk(facts);
  NightPlan plan;

  if (has_list && (resumes || (!reason && !full))) {
    if (!facts.list_flaw) return NightNeed::kListFlaw;
    plan.list_in_rescan = resumes && facts.list_flaw->empty();
    if (!resumes && !facts.list_flaw->empty()) reason = facts.list_flaw;
  }

  // A lasting log would fill up on the nights that follow a list.
  const bool uses_log = !resumes && (!has_list || ((reason || full) && facts.log == NightFacts::kThisRun));
  if (uses_log && !facts.logs) return NightNeed::kLogs;
  const NightFacts::Logs logs = uses_log ? *facts.logs : NightFacts::Logs{};
  if (full && mayScanAfterChanges(facts, logs)) return scanAfterChanges(facts, BackupMode::kFull, "");
  if (full) {
    // It has nothing to explain, unless a log that is there cannot be used.
    if (!logs.logged && facts.log != NightFacts::kNone) plan.reason = logs.flaw.value_or("");
    return plan;
  }

  if (logs.logged && mayGoOn(facts)) {
    const bool has_just_looked =
        facts.base->mode == BackupMode::kRescan || (facts.base->mode == BackupMode::kFull && last.stores_again);
    if (logs.flaw) {
      plan.gaps = gapsOfRescan(facts);
    } else if (!has_list && last.rescan_cut_short) {
      plan.marks_all = !last.rescan_progress.marked;
      if (!plan.marks_all && !facts.has_unseen) return NightNeed::kUnseen;
      plan.marked = plan.marks_all || *facts.has_unseen;
      if (plan.marked) plan.gaps = last.rescan_progress.gaps;
      if (plan.marked || !facts.parameters.rescan) reason.reset();
    }
    if (!logs.flaw && !has_list && !plan.marked && facts.parameters.rescan && has_just_looked &&
        facts.base->pending > 0) {
      // Rescans that just fill the nights would leave no time for what is outstanding.
      plan.puts_off_rescan = true;
      reason.reset();
    }
  }
  if (last.rescan_progress.missed_name) reason = kMissedName;
  if (reason && mayScanAfterChanges(facts, logs)) return scanAfterChanges(facts, BackupMode::kRescan, *reason);
  if (!reason) reason = logs.flaw;
  plan.mode = reason ? BackupMode::kRescan : has_list ? BackupMode::kList : BackupMode::kLog;
  plan.reason = reason.value_or("");
  return plan;
}

}  // namespace sheaf
