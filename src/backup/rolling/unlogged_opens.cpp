#include "backup/rolling/unlogged_opens.h"

#include <algorithm>

#include "backup/catchup/logs.h"

namespace sheaf {
namespace {

// Where opens are logged, they are about every second record, and the backup has just made one itself.
constexpr uint64_t kRecordsThatShowOpens = 16;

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

// By the logs' last records, but none before `since`.
std::vector<std::optional<bool>> opensShownLately(Planner& run, Cut since) {
  const Cut& opened = run.state.catch_up.opened;
  Logs logs = Logs::noting(run.context, run.state.catch_up);
  const std::vector<uint64_t> unread = logs.unreadAfter(opened);
  for (size_t log = 0; log < since.size(); ++log) {
    const uint64_t end = opened[log].index + unread[log];
    since[log].index = std::max(since[log].index + kRecordsThatShowOpens, end) - kRecordsThatShowOpens;
  }
  return logs.opensShown(since);
}

bool hasAny(const std::vector<std::optional<bool>>& shown, bool opens) {
  return std::ranges::count(shown, std::optional(opens)) > 0;
}

KnownOpens judgeRecords(Planner& run, const KnownOpens& last, bool lacks_no_record) {
  CatchUpState& logs = run.state.catch_up;
  const bool goes_on = lacks_no_record && !last.lives.empty();
  // Only what a failover has bought is worth a longer search.
  const std::vector<std::optional<bool>> shown =
      goes_on ? Logs::noting(run.context, logs).opensShown(logs.opened)
              : opensShownLately(run, lacks_no_record ? logs.opened : Cut(logs.logs.size()));
  if (!hasAny(shown, true) || hasAny(shown, false)) return {};
  if (!goes_on) return {logs.lives};
  KnownOpens opens{last.lives, last.since};
  fillInLives(opens.lives, logs.lives);
  const bool all_restarted =
      std::ranges::equal(logs.lives, opens.lives, [](uint64_t now, uint64_t then) { return now != 0 && now != then; });
  const Time now = run.state.walk_began;
  if (all_restarted) opens.since = std::min(opens.since.value_or(now), now);
  return opens;
}

// `last` is null unless the logs have all that has happened since.
KnownOpens::Listed judgeList(Planner& run, const KnownOpens::Listed* last) {
  CatchUpState& logs = run.state.catch_up;
  KnownOpens::Listed listed{.lives = logs.lives,
                            .since = run.state.walk_began,
                            .beside_opens = hasAny(opensShownLately(run, Cut(logs.logs.size())), true),
                            .has_failed = !run.context.parameters.open_files->flaw.empty()};
  if (last == nullptr) return listed;
  // Beside opens, a close is logged only if its open was. So each other handle must have been in the last list.
  const bool lacks_closes = last->beside_opens ? last->has_failed : listed.beside_opens;
  listed.beside_opens |= last->beside_opens;
  fillInLives(listed.lives, last->lives);
  // A client that does not come back after a server's restart leaves no record of its handles.
  if (!lacks_closes && listed.lives == last->lives) listed.since = std::min(listed.since, last->since);
  return listed;
}

}  // namespace

KnownOpens judgeOpens(Planner& run) {
  CatchUpState& logs = run.state.catch_up;
  if (!run.state.logged || !logs.persistent || logs.traits.logs_opens) return {};
  const Handover& last = run.handover();
  const bool is_held = last.logs && last.logs->logs == logs.logs && last.logs->reader == logs.reader &&
                       clearAgain(run, last.logs->position);
  const bool lacks_no_record = last.logs && last.logs->logs == logs.logs && last.logs->position == logs.opened;
  std::optional<KnownOpens::Listed> listed;
  if (run.context.parameters.open_files) {
    const bool goes_on = lacks_no_record && last.opens.listed && !last.opens.is_held;
    logs.flaw_of_list = run.context.parameters.open_files->flaw;
    listed = judgeList(run, goes_on ? &*last.opens.listed : nullptr);
  }
  const bool has_list = listed && !listed->has_failed;
  KnownOpens opens = has_list ? KnownOpens{.since = listed->since} : judgeRecords(run, last.opens, lacks_no_record);
  opens.listed = std::move(listed);
  opens.is_held = is_held;
  if (is_held) opens.since.reset();
  // That server may have lost the records of writes whose bytes are on the data servers.
  if (logs.has_new_life && opens.since) opens.since = run.state.walk_began;
  return opens;
}

KnownOpens opensAfter(const BackupState& state) { return state.restarts == 0 ? state.rolling.opens : KnownOpens{}; }

}  // namespace sheaf
