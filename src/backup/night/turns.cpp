#include "backup/night/turns.h"

#include "backup/night/long_rescan.h"
#include "backup/night/unconfirmed.h"
#include "backup/night/wind_down.h"
#include "backup/walk/postpone.h"
#include "backup/walk/waiting.h"
#include "engine/partition.h"
#include "format/projects.h"

namespace sheaf {
namespace {

// Each batch is a stage, which waits for its slowest task.
constexpr uint64_t kBatchesInALook = 16;
// To find a project and list its top costs as much as looking at so many.
constexpr uint64_t kEntriesToBegin = 4;

Partitioning taking(size_t width) { return {BackupTask::kTakeTurns, 1024, 0, shareOf(width, 8)}; }

struct OrderTask {
  Table projects;
  bool only_leaves_work = false;  // all turns have ended, and the rescan stays open for what is outstanding
  bool may_repeat = false;
};

uint64_t lengthOfTurn(const ProjectRow& row) { return kEntriesToBegin + row.files + row.directories; }

// The rest of the rescan takes such a project for one that it has yet to come to.
void repeatTurns(std::vector<ProjectRow> ended, int64_t entries, Step& step) {
  std::ranges::sort(ended, {}, [](const ProjectRow& row) { return std::pair(row.saved, row.id); });
  for (const ProjectRow& row : ended) {
    const auto length = static_cast<int64_t>(lengthOfTurn(row));
    if (length > entries) continue;
    entries -= length;
    step.put(kLastUnscannedTable, idKey(row.id), {});
    // So its row does not advance if it has left its path.
    step.put(kObjectsTable, listedKey(row.id, UINT64_MAX, UINT64_MAX), {});
    putNote(step, {.reason = Note::kUnlisted, .id = row.id, .error = kPostponed.error});
  }
}

void writeOrder(Walk& walk, const OrderTask& task, Step& step) {
  const uint64_t entries = 1 + walk.state.base->files + walk.state.base->directories;
  const uint64_t pace = walk.handover().entries_in_a_night;
  auto spare = static_cast<int64_t>(pace / 2);
  // A directory that has changed since its first turn costs the whole its proof, which is worth one night's delay.
  const bool may_wait = !walk.state.wind_down.rescan_progress.disturbed && !walk.state.base->newest_time;
  bool is_held_up = task.only_leaves_work && !may_wait;
  std::vector<ProjectRow> ended;
  TableReader table(walk.cache, task.projects);
  for (Cursor rows = table.scan({}); rows.row(); rows.next(), yieldIfBusy()) {
    const auto row = decode<ProjectRow>(rows.row()->value);
    if (row.id == walk.catalog.root) continue;
    const double share = static_cast<double>(1 + row.files + row.directories) / static_cast<double>(entries);
    const TurnRank rank{pace > 0 && row.files + row.directories > pace,
                        static_cast<uint64_t>(std::max<int64_t>(row.saved.value_or(Time{}).seconds, 0)), row.id,
                        static_cast<uint64_t>(share * TurnRank::kWhole)};
    step.put(kTurnOrderTable, idKey(row.id), rank.key());
    if (row.pending > 0) {
      is_held_up |= rank.is_long && (!may_wait || row.files + row.directories > 2 * pace);
      if (!rank.is_long && !task.only_leaves_work) spare -= static_cast<int64_t>(lengthOfTurn(row));
    } else if (!row.gone && row.saved && *row.saved < walk.state.wind_down.tonight) {
      ended.push_back(row);
    }
  }
  if (task.may_repeat && is_held_up) repeatTurns(std::move(ended), spare, step);
}

bool mayRepeatTurns(const Planner& run) {
  const WindDownState& wind_down = run.state.wind_down;
  if (!wind_down.goes_on || wind_down.rescan_progress.undated || run.state.list.in_rescan || run.handover().first_round)
    return false;
  // They would bring new directories to ask as fast as it asks them.
  if (run.state.base->pending == 1 && awaitsConfirmation(run)) return false;
  // One step of what is outstanding may need a whole night.
  return goesOnWithTurns(run) || !run.state.base->newest_time ||
         !backlogHasNotShrunk(wind_down.rescan_progress, *run.state.base);
}

void takeTurns(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& table = walk.table(kWaitingTable);
  if (spawnPartitions(table, range, taking(walk.source.info().width), step)) return;
  for (Cursor rows = table.scan(range); rows.row(); rows.next()) {
    const auto waiting = decode<Waiting>(rows.row()->value);
    step.erase(kWaitingTable, rows.row()->key);
    if (waiting.listing) {
      spawnListing(walk, *waiting.listing, step);
    } else if (waiting.takes == Node::kOutstanding) {
      leaveOutstandingListing(waiting.id, std::nullopt, step);
    } else {
      spawnDirectory(walk, {waiting.id, waiting.takes}, step);
    }
  }
}

// Since the turns or the outstanding work last ended.
int64_t takeMilliseconds(Planner& run) {
  const Time now = run.context.services.clock();
  return millisecondsBetween(std::max(run.state.walk_began, std::exchange(run.state.wind_down.counted_until, now)),
                             now);
}

uint64_t takeEntriesSeen(Planner& run) {
  const uint64_t seen = counter(run.stage.counters, "files") + counter(run.stage.counters, "directories");
  // A run that starts over counts anew.
  return seen - std::min(seen, std::exchange(run.state.wind_down.entries_counted, seen));
}

}  // namespace

bool takesTurnsInOrder(Planner& run) {
  if (!keepsPlace(run.state) || !run.state.base) return false;
  return goesOn(run) ? goesOnWithTurns(run) || mayRepeatTurns(run) : run.state.base->newest_time.has_value();
}

void planTurnOrder(Planner& run) {
  const OrderTask task{tableOf(run.context.base(run.state).tables, kProjectsTable),
                       goesOn(run) && !goesOnWithTurns(run), mayRepeatTurns(run)};
  run.stage.tasks.push_back(makeTask(BackupTask::kOrderTurns, task));
}

bool hasTurnsLeft(Planner& run) {
  return TableReader(run.cache, tableOf(run.stage.tables, kWaitingTable)).scan({}).row() != nullptr;
}

bool hasTurnsDue(Planner& run) {
  const WindDownState& wind_down = run.state.wind_down;
  const bool is_early = wind_down.backlog_starts_at && wallClock() < *wind_down.backlog_starts_at;
  return (is_early || !wind_down.had_batch || isWindingDown(run)) && hasTurnsLeft(run);
}

void planTurns(Planner& run) {
  run.state.wind_down.had_batch = true;
  run.state.wind_down.postponing = WindDownState::kListingsToo;
  KeyRange batch;
  TableReader table(run.cache, tableOf(run.stage.tables, kWaitingTable));
  uint64_t share = 0;
  for (Cursor rows = table.scan({}); rows.row() && !isWindingDown(run) && share < TurnRank::kWhole / kBatchesInALook;
       rows.seek(batch.to)) {
    const TurnRank rank = TurnRank::of(rows.row()->key);
    if (rank.is_long && !batch.to.empty()) break;
    share += rank.share;
    batch.to = prefixRange(rows.row()->key.substr(0, TurnRank::kBytes)).to;
  }
  run.stage.tasks.push_back(makeTask(BackupTask::kTakeTurns, batch, taking(run.width).weight));
}

void endTurns(Planner& run) {
  run.state.wind_down.rescan_progress.spent_ms += takeMilliseconds(run);
  run.state.wind_down.entries_in_turns += takeEntriesSeen(run);
  if (!hasTurnsLeft(run)) run.stage.tables.erase(kWaitingTable);
}

void endOutstandingWork(Planner& run) {
  WindDownState& wind_down = run.state.wind_down;
  wind_down.rescan_progress.worked_ms += takeMilliseconds(run);
  takeEntriesSeen(run);
  // From now on each batch is followed by what it has found to do, so that its projects are saved tonight.
  wind_down.backlog_starts_at.reset();
  wind_down.had_batch = false;
  wind_down.turns = 0;
}

void addTurnTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kOrderTurns, walk, writeOrder);
  kinds.add(BackupTask::kTakeTurns, walk, takeTurns);
}

}  // namespace sheaf
