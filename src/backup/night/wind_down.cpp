#include "backup/night/wind_down.h"

#include "backup/night/long_rescan.h"
#include "backup/night/order.h"
#include "backup/night/reread.h"
#include "backup/night/turns.h"
#include "backup/night/unconfirmed.h"
#include "engine/deadline.h"

namespace sheaf {
namespace {

using Calls = WindDownSource::Calls;

constexpr std::string_view kWindDownCounter = "closing";
constexpr std::string_view kHurriedCounter = "closing_at_once";
constexpr std::string_view kCutWalkCounter = "closing_in_walk";
constexpr std::string_view kCutWorkCounter = "closing_in_work";
constexpr std::string_view kDroppedCounter = "closing_dropped";

bool isOneOf(const Task& task, std::initializer_list<AnyKind> kinds) {
  return std::ranges::count(kinds, task.kind, &AnyKind::value) > 0;
}

bool marksUnseen(const Task& task) { return isOneOf(task, {BackupTask::kFindUnlisted, BackupTask::kBelowUnlisted}); }

// Only a run that follows a log relies on those marks.
bool scansCatalog(const Task& task, const BackupState& state) {
  return isOneOf(task, {BackupTask::kById}) || (marksUnseen(task) && state.logged);
}

// What writes the verdict down asks the source nothing, and must not be left out.
bool isPartOfProof(const Task& task) {
  return task.kind >= AnyKind(BackupTask::kRest).value && task.kind < AnyKind(BackupTask::kListStillChanging).value;
}

// A run that is winding down leaves the share of the rolling rescan to the next. The sweep's own tasks say what they
// leave.
bool isPartOfAPass(const Task& task) {
  if (isPartOfProof(task)) return true;
  return isOneOf(
      task, {BackupTask::kRevisit, BackupTask::kPassRoot, BackupTask::kPassById, BackupTask::kDescend,
             BackupTask::kOldNames, BackupTask::kOutstandingFiles, BackupTask::kFindStrays, BackupTask::kTakeStrays});
}

// The last row takes what the first has deferred.
bool walksTheTree(const BackupState& state) {
  return state.mode != BackupMode::kLog && (state.during(kTreeWalk) || state.during(kDamagedWalk));
}

bool isFrozenView(const SourceInfo& source) { return source.trust.frozen() || source.root_is_frozen; }

void markTree(Walk& walk, bool /*nothing*/, Step& step) {
  const bool is_silent = walk.state.logged && !walk.state.catch_up.silent.empty();
  putNote(step, {.reason = Note::kPending, .id = walk.catalog.root, .error = is_silent ? kSilent.error : 0});
}

}  // namespace

WindDown windDownOf(const Counters& counters) {
  if (counter(counters, kHurriedCounter) > 0) return WindDown::kAtOnce;
  return counter(counters, kWindDownCounter) > 0 ? WindDown::kBegun : WindDown::kNone;
}

bool leftNamesPending(const Counters& counters, const BackupState& state) {
  return counter(counters, kPendingNamesCounter) > 0 || counter(counters, kDroppedCounter) > 0 || state.missesRecords();
}

Closer::Closer(WindDownSource& source, const Stage& stage, const BackupState& state)
    : source_(source),
      state_(state),
      // A pass would take the names that a rescan has left pending for changes, and leave it unproved.
      lacks_listings_(hasRows(stage.tables, kUnlistedTable) ||
                      (keepsPlace(state) && counter(stage.counters, kPendingNamesCounter) > 0)),
      keeps_old_names_(state.walksOverRows() && counter(stage.counters, kCutWalkCounter) > 0) {
  source_.hideLog(state.wind_down.lost_log);
  source_.allow(Calls::kAll);
  windDown(source_.gone() ? WindDown::kAtOnce : windDownOf(stage.counters));
}

void Closer::windDown(WindDown level) {
  if (level <= level_) return;
  level_ = level;
  // What puts names in their places goes on for as long as there is time. Passes prove nothing of a tree in part,
  // and a move among the old names of an unfinished rescan could close a cycle.
  const bool names =
      (state_.during(kCatchUpPhase) && !takesPostponedWork(state_) && !keeps_old_names_) || state_.during(kKeepingLost);
  const bool passes = (state_.during(kRelistPhase) && !lacks_listings_) || state_.during(kConfirmPhase);
  if (level == WindDown::kAtOnce || (!names && !passes)) return source_.allow(Calls::kNone);
  source_.allow(passes ? Calls::kListings : Calls::kNames);
}

bool Closer::leavesUnproved(const Task& task) const {
  return scansCatalog(task, state_) || (isPartOfAPass(task) && !source_.allows(Calls::kListings));
}

bool Closer::admits(const Task& task) const {
  return !isOneOf(task, {BackupTask::kReview}) && !marksUnseen(task) && !leavesUnproved(task);
}

void Closer::account(const Task& task, Step& step) const {
  if (!wind_down()) return;
  step.count(level_ == WindDown::kAtOnce ? kHurriedCounter : kWindDownCounter);
  if (walksTheTree(state_) || scansCatalog(task, state_)) step.count(kCutWalkCounter);
  if (state_.during(kWalkPhase)) step.count(kCutWorkCounter);
  if (leavesUnproved(task)) step.count(kDroppedCounter);
}

bool isWindingDown(const Planner& run) { return windDownOf(run.stage.counters) != WindDown::kNone; }

void countFilesDue(Planner& run) {
  uint64_t rows = 0;
  for (const TableId work : {kDirtyObjects, kDirtyPlaces, kNewNamesTable, kHintsTable, kHintedNamesTable,
                             kDeferredTable, kNewDirectoriesTable, kOutstandingTable, kLargeFilesTable, kTurnsTable}) {
    for (const TableId id : {work, inputOf(work)}) {
      rows += rowCount(tableOf(run.stage.tables, id));
    }
  }
  Counters& counters = run.stage.counters;
  counters.erase(std::string(kFilesDueCounter));
  if (rows > 0 && !run.stage.last) counters[std::string(kFilesDueCounter)] = counter(counters, "files") + rows;
}

bool cutRescanShort(const Planner& run) {
  if (run.state.wind_down.scan) return isWindingDown(run) && leftNamesPending(run.stage.counters, run.state);
  return run.state.walksOverRows() && counter(run.stage.counters, kCutWalkCounter) > 0;
}

bool leftWork(const Planner& run) { return counter(run.stage.counters, kCutWorkCounter) > 0; }

bool droppedTasks(const Planner& run) { return counter(run.stage.counters, kDroppedCounter) > 0; }

bool readsFrozenView(Planner& run) { return isFrozenView(run.context.source.info()); }

void confirmView(Planner& run) {
  if (run.context.source.gone()) return;
  run.context.source.confirm();
  run.state.view_confirmed = true;
}

bool isViewUnconfirmed(const Planner& run) {
  return run.context.source.gone() && isFrozenView(run.context.source.info()) && !run.state.view_confirmed;
}

bool leftTreeUnproved(Planner& run) {
  return isViewUnconfirmed(run) || run.state.missesRecords() || droppedTasks(run) || leftFullUnfinished(run) ||
         run.state.wind_down.rescan_progress.put_off || (goesOn(run) && (leftWork(run) || awaitsConfirmation(run)));
}

void planMarkingTree(Planner& run) { run.stage.tasks.push_back(makeTask(BackupTask::kMarkTree, true)); }

void addWindDownTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kMarkTree, walk, markTree);
  addTurnTasks(kinds, walk);
  addRescanTasks(kinds, walk);
  addConfirmingTasks(kinds, walk);
  kinds.add(BackupTask::kFirst, walk, runFirst);
  kinds.add(BackupTask::kPostponed, walk, runPostponed);
  kinds.add(BackupTask::kQueue, walk, runQueueing);
  kinds.add(BackupTask::kTurn, walk, runTurn);
}

}  // namespace sheaf
