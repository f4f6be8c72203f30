#include "backup/catchup/catch_up.h"

#include "base/retry.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

constexpr int kMostEnrollments = 3;

// The snapshot that the logs were last read for. Even a full run goes on from there, or it would lose
// count of the files that are open for writing. Null if there is none of this filesystem.
const Snapshot* predecessor(BackupContext& context, const BackupState& state) {
  if (state.base) return &context.base(state);
  const BackupState last{.base = context.repository.head(context.parameters.name)};
  const Snapshot* found = nullptr;
  const auto load = [&] {
    const Snapshot& snapshot = context.base(last);
    for (const Segment& segment : tableOf(snapshot.tables, kCarriedWriters)) {
      verifySegment(context.repository.store(), context.repository.sealer(), segment);
    }
    if (decode<BackupResume>(snapshot.resume).identity == context.parameters.identity) found = &snapshot;
  };
  // A full run is the way past a damaged snapshot.
  if (last.base) tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, load); });
  return found;
}

void carryIn(Planner& run, const Snapshot& last) {
  const auto carry = [&](TableId from, TableId to) { addTables(run.stage.tables, {{to, tableOf(last.tables, from)}}); };
  carry(kCarriedWriters, kDirtyObjects);
  if (run.state.mode != BackupMode::kLog) return;
  carry(kRevisitTable, kDirtyObjects);
  if (run.context.obeys(ChurnRule::kCarryOver)) carry(kCarriedPlaces, kDirtyPlaces);
}

// Plans a stage that reads the logs.
class Reading {
 public:
  explicit Reading(Planner& run) : logs(run.context, run.state.catch_up.logs), run_(run), state_(run.state.catch_up) {
    state_.records_due = 0;
    state_.to_check.clear();
  }

  // Counts a gap if there is none to be had.
  std::optional<Cut> cut() {
    std::optional<Cut> cut = logs.cut();
    if (cut) check(*cut);
    if (!cut) ++run_.stage.counters[std::string(kGapsCounter)];
    return cut;
  }

  void check(const Cut& cut) {
    if (std::ranges::count(state_.to_check, cut) == 0) state_.to_check.push_back(cut);
  }

  // What is due comes from the cuts alone, so a stretch that no task covers is noticed.
  void read(const Cut& from, const Cut& to, const std::vector<Stretch>& stretches, uint8_t uses) {
    for (const Stretch& whole : stretchesBetween(from, to)) state_.records_due += whole.to - whole.from;
    for (const Stretch& stretch : stretches) {
      for (Task& task : logReadTasks(run_.context, {stretch, uses})) run_.stage.tasks.push_back(std::move(task));
    }
  }
  void read(const Cut& from, const Cut& to, uint8_t uses) { read(from, to, stretchesBetween(from, to), uses); }

  Logs logs;

 private:
  Planner& run_;
  CatchUpState& state_;
};

}  // namespace

bool openLogs(BackupContext& context, BackupState& state, ByteView resume) {
  ChangeLog& log = *context.source.changeLog();
  CatchUpState& own = state.catch_up;
  own = {.logs = log.logs(), .epoch = randomName()};
  Logs logs(context, own.logs);
  const Snapshot* before = state.gaps == 0 ? predecessor(context, state) : nullptr;
  const Bytes left = before != nullptr ? decode<BackupResume>(before->resume).logs : Bytes();
  std::optional<Cut> opened;
  if (!left.empty()) {
    auto last = decode<LogsResume>(left);
    if (last.logs == own.logs && logs.continues(last.position)) opened = std::move(last.position);
  }
  const bool continues = opened && !resume.empty();
  for (int tries = 0; !opened; ++tries) {
    if (tries == kMostEnrollments) fail(Fault::kUnavailable, "the change logs keep dropping their new reader");
    log.enroll(context.parameters.reader);
    opened = logs.cut();
  }
  own.opened = *opened;
  return continues;
}

void copyLogs(BackupContext& context, const BackupState& state) {
  const CatchUpState& own = state.catch_up;
  if (state.mode == BackupMode::kLog) return;
  Logs logs(context, own.logs);
  LogCopies(context, logs, own.epoch, own.opened).follow(state.result.sequence);
}

void readToTheCuts(Planner& run) {
  CatchUpState& state = run.state.catch_up;
  run.state.catch_up_began = wallClock();
  Reading reading(run);
  LogCopies::Copied copied{state.opened};
  if (run.state.mode != BackupMode::kLog)
    copied = LogCopies(run.context, reading.logs, state.epoch, state.opened).stop();
  reading.check(copied.end);
  // Some real instant lies between the two cuts.
  const std::optional<Cut> first = reading.cut();
  const std::optional<Cut> second = run.context.obeys(ChurnRule::kTwoCuts) ? reading.cut() : first;
  if (!first || !second) return;
  state.first = state.read = *first;
  state.second = *second;
  reading.read(state.opened, copied.end, copied.stretches, LogRead::kChanges | LogRead::kWriters);
  reading.read(copied.end, *first, LogRead::kChanges | LogRead::kWriters);
  reading.read(*first, *second, LogRead::kChanges);
  if (const Snapshot* last = predecessor(run.context, run.state)) carryIn(run, *last);
}

// Births come from a further cut than departures. Otherwise a job that creates files on one log and
// renames them on another would give every round something to follow.
void readLateRecords(Planner& run) {
  CatchUpState& state = run.state.catch_up;
  state.arrivals_stale = true;
  Reading reading(run);
  reading.check(state.read);
  reading.check(state.second);
  const std::optional<Cut> departures = reading.cut();
  const std::optional<Cut> births = reading.cut();
  if (!departures || !births) return;
  if (state.follow_rounds == 0) {
    reading.read(state.first, state.second, LogRead::kMoves);
    state.read = state.second;
  }
  reading.read(state.read, *departures, LogRead::kMoves | LogRead::kBirths);
  reading.read(*departures, *births, LogRead::kBirths);
  state.read = *departures;
}

void readMovesSinceRanking(Planner& run) {
  const Cut& from = run.state.catch_up.read;
  Reading reading(run);
  reading.check(from);
  if (const std::optional<Cut> end = reading.cut()) reading.read(from, *end, LogRead::kMoves);
}

bool foundGap(Planner& run) {
  const CatchUpState& state = run.state.catch_up;
  Logs logs(run.context, state.logs);
  if (run.added(kGapsCounter) > 0) return true;
  if (!std::ranges::all_of(state.to_check, [&](const Cut& cut) { return logs.continues(cut); })) return true;
  if (run.added(kRecordsCounter) == state.records_due) return false;
  fail(Fault::kFailed, "{} change log records were handled where {} were due", run.added(kRecordsCounter),
       state.records_due);
}

void planJoin(Planner& run, CatchUpTask kind) {
  TableReader input(run.cache, run.stage.tables[inputTable(kind)]);
  CatalogView catalog(run.cache, run.stage.tables, run.context.source.info().root.id);
  run.stage.tasks = sliceTasks(run.context, kind, input, catalog, {});
}

void endRefreshingObjects(Planner& run) {
  // Listing a known directory again may have added some of them.
  if (run.added("directories") > 0) run.state.catch_up.arrivals_stale = true;
}

void endFollowing(Planner& run) { ++run.state.catch_up.follow_rounds; }

bool followedAny(Planner& run) { return run.added(kFollowedCounter) > 0; }

void endExcluding(Planner& run) { run.state.catch_up.rule_rounds += run.has(kDirtyPlaces); }

void endRanking(Planner& run) { run.stage.tables.erase(kLateMarks); }

bool lookedUpNoLinks(Planner& run) { return run.added(kLinksCounter) == 0; }

void planSettlingDirectories(Planner& run) { run.stage.tasks = {makeTask(CatchUpTask::kSettleDirectories, Slice{})}; }

void planSettlingFiles(Planner& run) {
  ++run.state.catch_up.claim_rounds;
  planJoin(run, CatchUpTask::kSettleFiles);
}

void endCatchUp(Planner& run) {
  Tables& tables = run.stage.tables;
  if (run.has(kUnnamed)) addTables(tables, {{kOrphanTable, tables[kUnnamed]}});
  tables.erase(tables.lower_bound(kFirstCatchUpTable), tables.lower_bound(kEndOfCatchUpTables));
}

Bytes resumeLogs(BackupContext& context, const BackupState& state) {
  const CatchUpState& own = state.catch_up;
  return context.source.changeLog()->persistent() ? encode(LogsResume{own.logs, own.first}) : Bytes();
}

void concludeLogs(BackupContext& context, const BackupState& state) {
  const CatchUpState& own = state.catch_up;
  ChangeLog& log = *context.source.changeLog();
  if (!log.persistent()) {
    log.withdraw(context.parameters.reader);
  } else if (Logs logs(context, own.logs); log.logs() == own.logs && logs.continues(own.first)) {
    logs.clear(own.first);
  }
  if (state.mode != BackupMode::kLog) LogCopies::removeAll(context);
}

}  // namespace sheaf
