// The order of the catch-up's stages. All of it runs on the lead, and may be repeated.

#include "backup/catchup/catch_up.h"

#include "backup/catchup/worker.h"
#include "base/retry.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

// For a table that only one task reads.
constexpr size_t kDeepestSolitaryInput = 256;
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

// Takes one step. Most steps plan a stage, which has no tasks if there is nothing to do.
class Planner {
 public:
  Planner(BackupContext& context, Stage& stage, const BackupState& backup, CatchUpState& state)
      : context_(context), stage_(stage), backup_(backup), state_(state), logs_(context, state.logs) {}

  CatchUp step() {
    switch (state_.next) {
      case CatchUpState::kReadEarly:
        return readEarly() ? CatchUp::kWorking : CatchUp::kGap;
      case CatchUpState::kReadLate:
        return readLate() ? CatchUp::kWorking : CatchUp::kGap;
      case CatchUpState::kCheckEarly:
        return checkReading(CatchUpState::kRefreshObjects) ? CatchUp::kWorking : CatchUp::kGap;
      case CatchUpState::kCheckLate:
        return checkReading(CatchUpState::kFollow) ? CatchUp::kWorking : CatchUp::kGap;
      case CatchUpState::kReadAgain:
        return readAgain() ? CatchUp::kWorking : CatchUp::kGap;
      case CatchUpState::kCheckAgain:
        return checkReading(CatchUpState::kWeighDirectories) ? CatchUp::kWorking : CatchUp::kGap;
      case CatchUpState::kFinish:
        finish();
        return CatchUp::kDone;
      default:
        planJoin();
        return CatchUp::kWorking;
    }
  }

 private:
  bool obeys(ChurnRule rule) const { return sheaf::obeys(context_.parameters, rule); }
  bool has(TableId table) const { return hasRows(stage_.tables, table); }

  void carryIn(const Snapshot& last) {
    const auto carry = [&](TableId from, TableId to) { addTables(stage_.tables, {{to, tableOf(last.tables, from)}}); };
    carry(kCarriedWriters, kDirtyObjects);
    if (backup_.mode != BackupMode::kLog) return;
    carry(kRevisitTable, kDirtyObjects);
    if (obeys(ChurnRule::kCarryOver)) carry(kCarriedPlaces, kDirtyPlaces);
  }

  void beginReading(std::vector<Cut> to_check, CatchUpState::Next next) {
    stage_.name = "reading logs";
    state_.to_check = std::move(to_check);
    state_.records_due = counter(stage_.counters, kRecordsCounter);
    state_.counted = counter(stage_.counters, kGapsCounter);
    state_.next = next;
  }

  // What is due comes from the cuts alone, so a stretch that no task covers is noticed.
  void read(const Cut& from, const Cut& to, const std::vector<Stretch>& stretches, uint8_t uses) {
    for (const Stretch& whole : stretchesBetween(from, to)) state_.records_due += whole.to - whole.from;
    for (const Stretch& stretch : stretches) {
      for (Task& task : digestTasks(context_, {stretch, uses})) stage_.tasks.push_back(std::move(task));
    }
  }
  void read(const Cut& from, const Cut& to, uint8_t uses) { read(from, to, stretchesBetween(from, to), uses); }

  bool readEarly() {
    const bool walked = backup_.mode != BackupMode::kLog;
    const LogCopies::Copied copied =
        walked ? LogCopies(context_, logs_, state_.epoch, state_.opened).stop() : LogCopies::Copied{state_.opened};
    // Some real instant lies between the two cuts.
    const std::optional<Cut> first = logs_.cut();
    const std::optional<Cut> second = obeys(ChurnRule::kTwoCuts) ? logs_.cut() : first;
    if (!first || !second) return false;
    state_.first = state_.read = *first;
    state_.second = *second;
    beginReading({copied.end, *first, *second}, CatchUpState::kCheckEarly);
    read(state_.opened, copied.end, copied.stretches, Digest::kDirt | Digest::kWriters);
    read(copied.end, *first, Digest::kDirt | Digest::kWriters);
    read(*first, *second, Digest::kDirt);
    if (const Snapshot* last = predecessor(context_, backup_)) carryIn(*last);
    return true;
  }

  // Births come from a further cut than departures. Otherwise a job that creates files on one log and
  // renames them on another would give every round something to follow.
  bool readLate() {
    stage_.tables.erase(kDirtyPlaces);
    state_.arrivals_stale = true;
    const std::optional<Cut> departures = logs_.cut();
    const std::optional<Cut> births = logs_.cut();
    if (!departures || !births) return false;
    Cut from = state_.read;
    beginReading({from, state_.second, *departures, *births}, CatchUpState::kCheckLate);
    if (state_.follow_rounds == 0) read(std::exchange(from, state_.second), state_.second, Digest::kMoves);
    read(from, *departures, Digest::kMoves | Digest::kBirths);
    read(*departures, *births, Digest::kBirths);
    state_.read = *departures;
    return true;
  }

  // What unpinning has looked up holds only for files that have not moved since the last cut.
  bool readAgain() {
    stage_.tables.erase(kLateMarks);
    state_.next = CatchUpState::kWeighDirectories;
    if (counter(stage_.counters, kLinksCounter) == state_.counted) return true;
    const std::optional<Cut> end = logs_.cut();
    if (!end) return false;
    beginReading({state_.read, *end}, CatchUpState::kCheckAgain);
    read(state_.read, *end, Digest::kMoves);
    return true;
  }

  bool checkReading(CatchUpState::Next next) {
    if (counter(stage_.counters, kGapsCounter) != state_.counted) return false;
    state_.to_check.erase(std::unique(state_.to_check.begin(), state_.to_check.end()), state_.to_check.end());
    for (const Cut& cut : std::exchange(state_.to_check, {})) {
      if (!logs_.continues(cut)) return false;
    }
    const uint64_t handled = counter(stage_.counters, kRecordsCounter);
    if (handled != state_.records_due) {
      fail(Fault::kFailed, "{} change log records were handled where {} were due", handled, state_.records_due);
    }
    state_.next = next;
    return true;
  }

  bool merge(std::initializer_list<TableId> tables) {
    return planMerges(stage_, tables, inputDepth(context_.services.cache));
  }

  // Plans tasks over all of a table. If that or those that they look things up in must be merged first, the step comes
  // again.
  bool join(const char* name, CatchUpTask kind, TableId table, CatchUpState::Next next,
            std::initializer_list<TableId> consulted = {}) {
    stage_.name = name;
    if (has(table)) {
      mergeCatalog(stage_, backup_);
      merge({table});
      merge(consulted);
      if (!stage_.tasks.empty()) return false;
      TableReader input(context_.services.cache, stage_.tables[table]);
      CatalogView catalog(context_.services.cache, stage_.tables, context_.source.info().root.id);
      stage_.tasks = sliceTasks(context_, kind, input, catalog, {});
    }
    state_.next = next;
    return true;
  }

  void planJoin() {
    switch (state_.next) {
      case CatchUpState::kRefreshObjects:
        state_.counted = counter(stage_.counters, "directories");
        join("refreshing", CatchUpTask::kJoinObjects, kDirtyObjects, CatchUpState::kRefreshNames);
        break;
      case CatchUpState::kRefreshNames:
        stage_.tables.erase(kDirtyObjects);
        // Listing a known directory again may have added some of them.
        if (counter(stage_.counters, "directories") != state_.counted) state_.arrivals_stale = true;
        join("refreshing", CatchUpTask::kJoinNames, kDirtyPlaces, CatchUpState::kReadLate, {kArrivals});
        break;
      case CatchUpState::kFollow:
        state_.counted = counter(stage_.counters, kFollowedCounter);
        state_.follow_rounds +=
            join("following", CatchUpTask::kFollow, kLateMarks, CatchUpState::kEndRound, {kDeadObjects});
        break;
      case CatchUpState::kEndRound:
        // A round that read nothing has left every row older than its cut.
        state_.next = counter(stage_.counters, kFollowedCounter) == state_.counted ? CatchUpState::kApplyRules
                                                                                   : CatchUpState::kReadLate;
        break;
      case CatchUpState::kApplyRules:
        join("excluding", CatchUpTask::kFindMoved, kMovedDirectories, CatchUpState::kEndRules);
        break;
      case CatchUpState::kEndRules:
        state_.rule_rounds += has(kDirtyPlaces);
        state_.next = has(kDirtyPlaces) ? CatchUpState::kRefreshNames : CatchUpState::kUnpin;
        break;
      default:
        planSettling();
    }
  }

  void planSettling() {
    stage_.name = "settling";
    if (state_.next == CatchUpState::kUnpin) {
      state_.counted = counter(stage_.counters, kLinksCounter);
      join("settling", CatchUpTask::kUnpin, kLateMarks, CatchUpState::kReadAgain, {kOutlinesTable});
    } else if (state_.next == CatchUpState::kWeighDirectories) {
      join("settling", CatchUpTask::kWeighDirectories, kUnsettledDirectories, CatchUpState::kSettleDirectories);
    } else if (state_.next == CatchUpState::kSettleDirectories) {
      if (planMerges(stage_, {kWeighedDirectories}, kDeepestSolitaryInput)) return;
      if (has(kWeighedDirectories)) stage_.tasks = {makeTask(CatchUpTask::kSettleDirectories, Slice{})};
      state_.next = CatchUpState::kSettleFiles;
    } else if (!has(kUnsettledFiles)) {
      state_.next = CatchUpState::kFinish;
    } else if (!mergeCatalog(stage_, backup_) && !merge({kUnsettledFiles, kClaims, kLateMarks})) {
      moveTable(stage_.tables, kUnsettledFiles, kClaimants);
      state_.claim_rounds += join("settling", CatchUpTask::kSettleFiles, kClaimants, CatchUpState::kSettleFiles);
    }
  }

  void finish() {
    if (has(kUnnamed)) addTables(stage_.tables, {{kLooseTable, stage_.tables[kUnnamed]}});
    stage_.tables.erase(stage_.tables.lower_bound(kFirstCatchUpTable), stage_.tables.lower_bound(kEndOfCatchUpTables));
  }

  BackupContext& context_;
  Stage& stage_;
  const BackupState& backup_;
  CatchUpState& state_;
  Logs logs_;
};

}  // namespace

bool openLogs(BackupContext& context, BackupState& state, ByteView resume) {
  ChangeLog& log = *context.source.changeLog();
  CatchUpState own{.logs = log.logs(), .epoch = randomName()};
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
  state.catch_up = encode(own);
  return continues;
}

bool logsHaveGrown(BackupContext& context, const BackupState& state) {
  const auto own = decode<CatchUpState>(state.catch_up);
  return Logs(context, own.logs).cut().value_or(own.opened) != own.opened;
}

CatchUp advanceCatchUp(BackupContext& context, Stage& stage, BackupState& state) {
  auto own = decode<CatchUpState>(state.catch_up);
  const CatchUp result = Planner(context, stage, state, own).step();
  state.catch_up = encode(own);
  return result;
}

void accompanyLogs(BackupContext& context, const Stage& /*stage*/, const BackupState& state) {
  const auto own = decode<CatchUpState>(state.catch_up);
  // What follows the first cut stays in the logs, for the next run.
  if (own.next != CatchUpState::kReadEarly || state.mode == BackupMode::kLog) return;
  Logs logs(context, own.logs);
  LogCopies(context, logs, own.epoch, own.opened).follow(state.result.sequence);
}

Bytes resumeLogs(BackupContext& context, const BackupState& state) {
  const auto own = decode<CatchUpState>(state.catch_up);
  SHEAF_ASSERT(own.next == CatchUpState::kFinish);
  return context.source.changeLog()->persistent() ? encode(LogsResume{own.logs, own.first}) : Bytes();
}

void concludeLogs(BackupContext& context, const BackupState& state) {
  const auto own = decode<CatchUpState>(state.catch_up);
  ChangeLog& log = *context.source.changeLog();
  if (!log.persistent()) {
    log.withdraw(context.parameters.reader);
  } else if (Logs logs(context, own.logs); log.logs() == own.logs && logs.continues(own.first)) {
    logs.clear(own.first);
  }
  if (state.mode != BackupMode::kLog) LogCopies::removeAll(context);
}

}  // namespace sheaf
