#include "backup/catchup/writers.h"

#include <ranges>

#include "backup/catchup/kept_opens.h"
#include "backup/catchup/worker.h"

namespace sheaf {
namespace {

Partitioning summing(size_t width) { return {BackupTask::kSumWriters, 32768, kIdBytes, shareOf(width, 8)}; }

bool caughtUp(const BackupState& state) {
  return state.logged && state.catch_up.persistent && !state.catch_up.undone && !state.wind_down.lost_log;
}

// Up to which the count is known once the run has ended.
std::optional<LogsResume> countedPlace(const BackupState& state) {
  if (!caughtUp(state)) return state.writers.counted;
  return LogsResume{state.catch_up.logs, state.catch_up.first, state.catch_up.reader};
}

std::optional<LogPosition> placeIn(const LogsResume& places, const Bytes& log) {
  const auto found = std::ranges::find(places.logs, log);
  return found == places.logs.end() ? std::nullopt : std::optional(places.position[found - places.logs.begin()]);
}

void planReading(Planner& run, const Stretch& stretch) {
  for (Task& task : logReadTasks(run.context, {stretch, LogRead::kWriters})) run.stage.tasks.push_back(std::move(task));
}

// Of a log that does not lead from the count's place to `to`.
std::vector<Stretch> leftAfterGap(Planner& run, Logs& logs, const Stretch& whole) {
  std::vector<Stretch> left = keptOpensIn(run.context, whole);
  const std::optional<uint64_t> first = logs.firstKept(whole.log, left.empty() ? whole.from : left.front().to);
  if (first && *first < whole.to) left.push_back({whole.log, *first, whole.to});
  return left;
}

void sumWriters(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& table = walk.table(inputOf(kKnownWriters));
  if (spawnPartitions(table, range, summing(walk.source.info().width), step)) return;
  for (Cursor rows = table.scan(range); rows.row();) {
    const ObjectId id = keyId(rows.row()->key);
    ObjectChanges sum;
    for (; rows.row() && keyId(rows.row()->key) == id; rows.next()) sum.add(rows.row()->key, rows.row()->value);
    if (sum.writers.open() > 0) putWriters(step, kKnownWriters, id, sum.writers.open());
  }
}

}  // namespace

void openWriters(Planner& run, const Handover* last) {
  run.state.catch_up.reader = run.context.parameters.reader;
  run.state.writers = {};
  run.stage.tables.erase(kKnownWriters);
  if (last == nullptr) return;
  run.state.writers.counted = last->logs ? last->logs : last->writers_counted;
  addTables(run.stage.tables, {{kKnownWriters, last->tables.writers}});
}

bool leftCopiesUnread(Planner& run) { return !caughtUp(run.state); }

void planCountingCopiedWriters(Planner& run) {
  WritersState& writers = run.state.writers;
  if (writers.copies.empty()) return;
  Logs logs(run.context, run.state.catch_up);
  const LogCopies::Copied copied =
      LogCopies(run.context, logs, std::exchange(writers.copies, {}), writers.counted->position).stop();
  for (const Stretch& stretch : copied.stretches) planReading(run, stretch);
  writers.counted->position = copied.end;
}

void planCountingWriters(Planner& run) {
  BackupState& state = run.state;
  planCountingCopiedWriters(run);
  ChangeLog* log = run.context.source.changeLog();
  if (log == nullptr || !log->persistent() || !(state.logged || state.wind_down.goes_on)) return;
  const LogsResume from = state.writers.counted.value_or(LogsResume{});
  LogsResume to{state.catch_up.logs, state.catch_up.opened, run.context.parameters.reader};
  if (!state.logged) {
    to.logs = log->logs();
    to.position.assign(to.logs.size(), {});
  }
  Logs logs = Logs::noting(run.context, state.catch_up);
  std::vector<std::vector<Stretch>> stretches(to.logs.size());
  parallelFor(to.logs.size(), kLogsAtOnce, [&](size_t each) {
    const std::optional<LogPosition> counted = placeIn(from, to.logs[each]);
    if (!state.logged) {
      std::optional<LogPosition> end = logs.end(each);
      if (end && !logs.hasReader(each, counted.value_or(*end))) end.reset();
      state.wind_down.rescan_progress.lost_reader |= !end && !logs.isSilent(each);
      to.position[each] = end.value_or(LogPosition{});
    }
    // A gap costs only the records that it has swallowed.
    const Stretch whole{static_cast<uint32_t>(each), counted.value_or(LogPosition{}).index, to.position[each].index};
    if (whole.from < whole.to)
      stretches[each] = counted && logs.continues(each, *counted) ? std::vector{whole} : leftAfterGap(run, logs, whole);
    if (!logs.isSilent(each)) return;
    stretches[each].clear();
    if (!state.logged) to.position[each] = counted.value_or(LogPosition{});
  });
  for (const Stretch& stretch : stretches | std::views::join) planReading(run, stretch);
  state.writers = {std::move(to), state.logged && state.copiesLogs() ? state.catch_up.epoch : ""};
}

void planSummingWriters(Planner& run) {
  addTables(run.stage.tables, {{inputOf(kKnownWriters), run.stage.tables[inputOf(kDirtyObjects)]}});
  run.partition(inputOf(kKnownWriters), summing(run.width));
}

void planMarkingOpenFiles(Planner& run) {
  const std::optional<OpenFiles>& open = run.context.parameters.open_files;
  for (uint64_t part = 0; open && part < open->parts.size(); ++part)
    run.stage.tasks.push_back(makeTask(BackupTask::kMarkOpenFiles, part, taskWeight(run.context)));
}

void addWriterTasks(TaskKinds& kinds, const BackupParameters& parameters, Walk& walk) {
  kinds.add(BackupTask::kSumWriters, walk, sumWriters);
  kinds.add(BackupTask::kMarkOpenFiles, [&parameters](const Task& task, Step& step) {
    for (const ObjectId id : unpackOpenFiles(parameters.open_files.value().parts.at(decode<uint64_t>(task.state)))) {
      markObject(step, id, ObjectChanges::kChanged);
      // With opens in the log, the close of a handle that is older than those has no record.
      markObject(step, id, ObjectChanges::kChanged, kCarriedWriters);
    }
  });
}

void handOnWriters(const Planner& run, Handover& next) {
  if (next.logs) return;
  next.writers_counted = countedPlace(run.state);
  if (next.writers_counted)
    next.tables.writers = tableOf(run.stage.tables, caughtUp(run.state) ? kCarriedWriters : kKnownWriters);
}

void clearCounted(BackupContext& context, const BackupState& state) {
  ChangeLog* log = context.source.changeLog();
  const std::optional<LogsResume> place = countedPlace(state);
  const bool has_read = state.logged || state.wind_down.goes_on;
  if (!has_read || !place || log == nullptr || log->logs() != place->logs) return;
  CatchUpState own = state.catch_up;
  Logs logs = Logs::noting(context, own);
  parallelFor(place->logs.size(), kLogsAtOnce, [&](size_t each) {
    if (logs.continues(each, place->position[each])) logs.clear(each, place->position[each]);
  });
}

void removeCountedOpens(BackupContext& context, const BackupState& state) {
  if (const std::optional<LogsResume> place = countedPlace(state)) removeKeptOpens(context, *place);
}

}  // namespace sheaf
