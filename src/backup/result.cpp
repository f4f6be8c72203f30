#include "backup/result.h"

#include "backup/rolling/rolling.h"

namespace sheaf {
namespace {

constexpr const char* kLogLacksOpens =
    "the change log shows no writes to open files. Give --open-files-command, which asks the servers for those";
constexpr const char* kOpensUnknown =
    "files may be open that the change log has not shown. Give --open-files-command. Or, between two backups, restart "
    "or fail over each metadata target, which has them logged";
constexpr const char* kClosesUnknown =
    "files may have been written and closed without a record: before the first list of open files, at a restart of a "
    "metadata target, or with OPEN in the mask. One look at each file makes up for that";
constexpr const char* kLogIsHeld =
    "another user of the change log has never cleared it, so it may leave out new ACLs and times. Have that user "
    "clear it, or deregister the user";

// Why the rolling rescan must check all of the tree. Empty if that is only the last rescan after a failover.
std::string whyAllIsOutstanding(const BackupState& state) {
  const KnownOpens& opens = state.rolling.opens;
  if (!state.catch_up.flaw_of_list.empty() && !opens.since) return state.catch_up.flaw_of_list;
  if (opens.is_held) return kLogIsHeld;
  if (opens.listed) return kClosesUnknown;
  if (opens.since) return "";
  return opens.lives.empty() ? kLogLacksOpens : kOpensUnknown;
}

}  // namespace

BackupResult backupResultOf(ByteView state) {
  const auto own = decode<BackupState>(state);
  const bool lacks_opens = own.rolling.needs_all && own.mode == BackupMode::kLog;
  const std::string why = lacks_opens ? whyAllIsOutstanding(own) : "";
  return {.snapshot = own.result,
          .base = own.base,
          .mode = own.kind(),
          .rescan_reason = why.empty() ? own.rescan_reason : why,
          .trust = own.wind_down.source.trust,
          .caveats = own.wind_down.source.caveats,
          .oldest_review = rescanScheduleAfter(own).oldestReview(),
          .rescan_is_late = own.rolling.is_late,
          .log_lacks_opens = lacks_opens,
          .log_is_behind = own.logged && !own.catch_up.behind.empty(),
          .logged = own.logged,
          .restarted = own.restarts > 0,
          .sealing = own.during(kSealPhase) || own.during(kSweepEnd),
          .awaits_sweep = own.during(kSweepEnd) && !own.rolling.beside.empty(),
          .findings_left = findingsLeftAfter(own),
          .projects = own.projects};
}

Bytes withStoredSnapshot(ByteView result, const SnapshotInfo& stored, const RunFacts& facts,
                         const ProjectCounts& projects) {
  BackupState state{.mode = stored.mode, .logged = stored.proof == Proof::kLog, .rescan_reason = facts.rescan_reason};
  state.wind_down.source.trust = facts.trust;
  state.projects = projects;
  if (!result.empty()) state = decode<BackupState>(result);
  state.result = stored;
  return encode(state);
}

bool isWorthAnotherLook(ByteView result, Duration left) {
  const auto state = decode<BackupState>(result);
  const RescanProgress& rescan_progress = state.wind_down.rescan_progress;
  if (state.wind_down.lost_log || rescan_progress.put_off || !state.catch_up.behind.empty()) return true;
  if (!state.wind_down.goes_on || state.result.pending > 0) return false;
  // The next list leads on from here. A second run on a view of no known age would use up the hints for the next view.
  if (state.list.followed || (state.list.of_view && !state.wind_down.source.made)) return false;
  // The passes can take as long as the walk.
  return state.result.verdict != Verdict::kComplete || std::chrono::milliseconds(2 * rescan_progress.spent_ms) < left;
}

}  // namespace sheaf
