#include "backup/rolling/beside.h"

#include <algorithm>
#include <ranges>

#include "backup/catchup/catch_up.h"
#include "backup/night/reread.h"
#include "backup/night/wind_down.h"
#include "backup/rolling/large_directories.h"
#include "backup/rolling/rolling.h"
#include "backup/rolling/sweep.h"
#include "engine/optional_work.h"

namespace sheaf {
namespace {

// Each table is read once, but every task asks the store for every layer. So only few tasks can afford many layers.
constexpr size_t kDeepestForStriking = 64;
constexpr uint64_t kFewFindings = 262144;
constexpr std::array<TableId, 6> kJudgedTables{kFindingsTable,   kSweptNames,   kRefreshedObjects,
                                               kRefreshedPlaces, kDirtyObjects, kDirtyPlaces};

Partitioning striking(size_t width) { return {BackupTask::kStrikeFindings, 8192, kIdBytes, shareOf(width, 4)}; }

// The sweep's findings would be of no use, or there is no time to judge them.
bool isInVain(const Planner& run) {
  return run.state.missesRecords() || windDownOf(run.stage.counters) == WindDown::kAtOnce;
}

// What this night has taken from the logs, and what the next will. It is asked in the order of the ids.
class Explanations {
 public:
  Explanations(Walk& walk, const KeyRange& range)
      : objects_{walk.table(kRefreshedObjects).scan(range), walk.table(kDirtyObjects).scan(range)},
        places_{walk.table(kRefreshedPlaces).scan(range), walk.table(kDirtyPlaces).scan(range)} {}

  void strike(Finding& finding) {
    const Bytes id = idKey(finding.id);
    const auto isAtId = [&](const Cursor& rows) { return rows.row() != nullptr && rows.row()->key.starts_with(id); };
    for (Cursor& rows : objects_) {
      ObjectChanges changes;
      for (rows.seek(id); isAtId(rows); rows.next()) changes.add(rows.row()->key, rows.row()->value);
      // The catch-up does not ask for what seems to have lost its only name.
      const bool is_passed_over =
          changes.flags == ObjectChanges::kLostName && !finding.is_linked && finding.object != Finding::kGone;
      if (changes.flags != 0 && !is_passed_over) finding.object = Finding::kSame;
    }
    if (finding.names != Finding::kSomeNames) return;
    std::vector<uint32_t> logged;
    for (Cursor& rows : places_) {
      for (rows.seek(id); isAtId(rows); rows.next())
        logged.push_back(hashOfName(parsePlaceKey(rows.row()->key).first.name));
    }
    std::ranges::sort(logged);
    if (std::ranges::all_of(finding.differing, [&](uint32_t name) { return std::ranges::binary_search(logged, name); }))
      finding.names = Finding::kSameNames;
  }

 private:
  std::array<Cursor, 2> objects_;
  std::array<Cursor, 2> places_;
};

// What has left the snapshot needs no look, and every run tries again what could not be read.
void strikeUnsaved(Walk& walk, Finding& finding) {
  const std::optional<ObjectRecord> record = walk.catalog.record(finding.id);
  if (!record || record->old || record->data == ObjectRecord::kMissing) finding.object = Finding::kSame;
  if (finding.names != Finding::kSameNames && !isReviewable(walk, finding.id)) finding.names = Finding::kSameNames;
}

void strikeFindings(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& findings = walk.table(inputOf(kFindingsTable));
  if (spawnPartitions(findings, range, striking(walk.source.info().width), step)) return;
  Explanations explanations(walk, range);
  std::vector<Finding> left;
  for (Cursor rows = findings.scanWhole(range, Deletions::kHide); rows.row(); rows.next()) {
    if (rows.row()->value.empty()) {
      step.put(kFindingsTable, rows.row()->key, {});
      continue;
    }
    auto finding = decode<Finding>(rows.row()->value);
    explanations.strike(finding);
    if (!finding.isEmpty()) left.push_back(std::move(finding));
  }
  walk.catalog.expectScatteredLookups();
  parallelFor(left.size(), kBatchConcurrency, [&](size_t i) {
    strikeUnsaved(walk, left[i]);
    if (left[i].isEmpty()) return;
    step.put(kFindingsTable, idKey(left[i].id), encode(left[i]));
    step.count(kFindingsLeftCounter);
  });
}

}  // namespace

bool sweepsBeside(Planner& run) {
  const RollingState& state = run.state.rolling;
  if (run.state.mode != BackupMode::kLog || !state.needs_share || !hasShare(run)) return false;
  // The seal must know whether a share has ended, if the verdict rests on that.
  if (state.needs_all || state.rescan_schedule.late(periodOf(run), run.state.walk_began) > 0) return false;
  // The sweep passes over a pending directory, which the night may finish without listing it.
  if (run.state.base->pending > 0) return false;
  // Background tasks take all stretches at once, so a deadline may leave none finished. And no record strikes what
  // the rereading saves.
  return !(state.was_cut && run.context.parameters.has_deadline) && !needsRereads(run);
}

void planSweepBeside(Planner& run) {
  RollingState& state = run.state.rolling;
  chooseShare(run);
  state.beside = std::exchange(state.due, state.unreviewed.stretches);
  std::erase_if(state.beside, [&](uint32_t place) { return state.isUnreviewed(place); });
  for (const uint32_t place : state.beside | std::views::reverse)
    run.stage.tasks.push_back(makeSweepTask(keysOf(state.rescan_schedule, place), run.width));
}

void giveUpSweepIfCutShort(Planner& run) {
  if (isWindingDown(run) || isInVain(run)) giveUpSweep(run);
}

bool hasFindings(Planner& run) { return run.has(kFindingsTable) || run.has(kSweptNames); }

void giveUpSweepIfInVain(Planner& run) {
  // A later night's command has taken the run up, and has a share of its own to see to.
  const std::optional<Time> stops_at = run.context.parameters.stops_at;
  const bool is_outdated = stops_at && *stops_at < run.context.services.latest_time() && !isWindingDown(run);
  if (is_outdated || isInVain(run)) giveUpSweep(run);
}

// The snapshot is sealed without these records, so trouble with the logs only means that no finding can be judged.
void readSinceFirstCut(Planner& run) {
  CatchUpState& state = run.state.catch_up;
  CatchUpState own = state;
  Logs logs = Logs::noting(run.context, own);
  const std::optional<Cut> end = logs.cut(state.to_check.back());
  // The next night checks only the last cut. So the one whose changes the snapshot may hold stays the last, unless the
  // new one is seen to lead on from it.
  if (!end || !logs.continues(state.to_check.back()) || !areSameLives(state.lives, logs.lives()) || !own.silent.empty())
    return giveUpSweep(run);
  // If the logs lose any of these records, the next night must rescan.
  state.to_check.push_back(*end);
  for (const Stretch& stretch : stretchesBetween(state.first, *end)) {
    for (Task& task : logReadTasks(run.context, {stretch, LogRead::kChanges}))
      run.stage.tasks.push_back(std::move(task));
  }
}

void giveUpSweepIfNotWhole(Planner& run) {
  if (run.added(kGapsCounter) > 0 || run.added(kGivenUpCounter) > 0) giveUpSweep(run);
}

// Planner::merge() would take sealed tables along.
void mergeForStriking(Planner& run) {
  const Tables& tables = run.stage.tables;
  const bool are_few =
      rowCount(tableOf(tables, kFindingsTable)) + rowCount(tableOf(tables, kSweptNames)) <= kFewFindings;
  const bool gives_way = givesWayToDeadline(run.stage, run.state);
  for (const TableId id : kJudgedTables)
    planMerges(run.stage, {id}, are_few ? kDeepestForStriking : inputDepth(run.cache, tableOf(tables, id)));
  if (gives_way) makeMergesOptional(run.stage);
}

void planStriking(Planner& run) {
  moveTable(run.stage.tables, kFindingsTable, inputOf(kFindingsTable));
  run.partition(inputOf(kFindingsTable), striking(run.width));
  planStrikingNames(run);
}

void endSweepBeside(Planner& run) {
  RollingState& state = run.state.rolling;
  if (state.beside.empty()) return;
  LeftOfShare left = takeLeftOfShare(run);
  // The findings that are left stand, and any stretch may have more.
  if (run.added(kGivenUpCounter) > 0) left.unread.insert(state.beside.begin(), state.beside.end());
  recordShare(run, std::exchange(state.beside, {}), left);
  state.was_cut = !left.unread.empty() && isWindingDown(run);
  if (!left.with_findings.empty()) {
    state.rescan_schedule.moved = run.state.walk_began;
    state.unreviewed.findings += run.added(kFindingsLeftCounter);
    state.unreviewed.stretches.insert(state.unreviewed.stretches.end(), left.with_findings.begin(),
                                      left.with_findings.end());
    std::ranges::sort(state.unreviewed.stretches);
  }
  giveUpSweep(run);
}

bool givesWayToDeadline(const Stage& stage, const BackupState& state) {
  if (!state.during(kSweepEnd) || state.rolling.beside.empty() || state.catch_up.to_check.empty()) return false;
  uint64_t work = 0;
  for (const TableId id : kJudgedTables)
    work += rowCount(tableOf(stage.tables, id)) + rowCount(tableOf(stage.tables, inputOf(id)));
  for (const Stretch& records : stretchesBetween(state.catch_up.first, state.catch_up.to_check.back()))
    work += records.to - records.from;
  return work > sweepShape().most_names / 4;
}

void giveUpSweep(Planner& run) {
  RollingState& state = run.state.rolling;
  state.was_cut |= !state.beside.empty() && (isWindingDown(run) || run.added(kGivenUpCounter) > 0);
  state.beside.clear();
  run.stage.background_tasks = BackgroundTasks::kNone;
  for (const TableId id : {kFindingsTable, kSweptNames, kRefreshedObjects, kRefreshedPlaces})
    run.stage.tables.erase(id);
}

void addBesideTasks(TaskKinds& kinds, Walk& walk) {
  addLargeDirectoryTasks(kinds, walk);
  kinds.add(BackupTask::kStrikeFindings, walk, strikeFindings);
}

}  // namespace sheaf
