#include "backup/rolling/unlogged_opens.h"

#include "backup/catchup/logs.h"

namespace sheaf {
namespace {

// It lets go of nothing new. Returns whether a server still has its very first record.
bool clearAgain(Planner& run, const Cut& cleared) {
  Logs logs = Logs::noting(run.context, run.state.catch_up);
  bool is_held = false;
  parallelFor(cleared.size(), kLogsAtOnce, [&](size_t log) {
    if (!logs.continues(log, cleared[log])) return;
    logs.clear(log, cleared[log]);
    if (logs.firstKept(log, 0) == 0) is_held = true;
  });
  return is_held;
}

}  // namespace

KnownOpens judgeOpens(Planner& run) {
  CatchUpState& logs = run.state.catch_up;
  if (!run.state.logged || !logs.persistent || logs.traits.logs_opens) return {};
  const Handover& last = run.handover();
  const bool is_held = last.logs && last.logs->logs == logs.logs && last.logs->reader == logs.reader &&
                       clearAgain(run, last.logs->position);
  const bool lacks_no_record = last.logs && last.logs->logs == logs.logs && last.logs->position == logs.opened;
  if (!Logs::noting(run.context, logs).showOpens(lacks_no_record ? logs.opened : Cut(logs.logs.size()))) return {};
  if (!lacks_no_record || last.opens.lives.empty()) return {logs.lives};
  KnownOpens opens = last.opens;
  bool all_restarted = true;
  for (size_t log = 0; log < logs.lives.size(); ++log) {
    if (opens.lives.at(log) == 0) opens.lives[log] = logs.lives[log];
    all_restarted &= logs.lives[log] != 0 && logs.lives[log] != opens.lives[log];
  }
  const Time now = run.state.walk_began;
  if (all_restarted) opens.since = std::min(opens.since.value_or(now), now);
  opens.is_held = is_held;
  if (is_held) opens.since.reset();
  return opens;
}

KnownOpens opensAfter(const BackupState& state) { return state.restarts == 0 ? state.rolling.opens : KnownOpens{}; }

}  // namespace sheaf
