#include "backup/night/turns.h"

#include "backup/night/closing.h"
#include "backup/night/look.h"
#include "backup/walk/postpone.h"
#include "backup/walk/waiting.h"
#include "engine/partition.h"
#include "format/projects.h"

namespace sheaf {
namespace {

// Each batch is a stage, which waits for its slowest task.
constexpr uint64_t kBatchesInALook = 16;

Partitioning taking(size_t width) { return {BackupTask::kTakeTurns, 1024, 0, shareOf(width, 8)}; }

void writeOrder(Walk& walk, const Table& projects, Step& step) {
  const uint64_t entries = 1 + walk.state.base->files + walk.state.base->directories;
  TableReader table(walk.cache, projects);
  for (Cursor rows = table.scan({}); rows.row(); rows.next(), yieldIfBusy()) {
    const auto row = decode<ProjectRow>(rows.row()->value);
    if (row.id == walk.catalog.root) continue;
    const double share = static_cast<double>(1 + row.files + row.directories) / static_cast<double>(entries);
    const TurnRank rank{static_cast<uint64_t>(std::max<int64_t>(row.saved.value_or(Time{}).seconds, 0)), row.id,
                        static_cast<uint64_t>(share * TurnRank::kWhole)};
    step.put(kTurnOrderTable, idKey(row.id), rank.key());
  }
}

void takeTurns(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& table = walk.table(kWaitingTable);
  if (spawnPartitions(table, range, taking(walk.source.info().width), step)) return;
  for (Cursor rows = table.scan(range); rows.row(); rows.next()) {
    const auto waiting = decode<Waiting>(rows.row()->value);
    step.erase(kWaitingTable, rows.row()->key);
    if (waiting.listing) {
      spawnListing(walk, *waiting.listing, step);
    } else if (waiting.takes == Node::kOwed) {
      oweListing(waiting.id, std::nullopt, step);
    } else {
      spawnDirectory(walk, {waiting.id, waiting.takes}, step);
    }
  }
}

// Since the turns or the owed work last ended.
int64_t takeMilliseconds(Planner& run) {
  const Time now = run.context.services.clock();
  return millisecondsBetween(std::max(run.state.walk_began, std::exchange(run.state.closing.counted_until, now)), now);
}

}  // namespace

bool takesTurnsInOrder(Planner& run) {
  if (!keepsPlace(run.state) || !run.state.base) return false;
  return goesOn(run) ? run.has(kLastUnlookedTable) : run.state.base->newest_time.has_value();
}

void planTurnOrder(Planner& run) {
  run.stage.tasks.push_back(
      makeTask(BackupTask::kOrderTurns, tableOf(run.context.base(run.state).tables, kProjectsTable)));
}

bool hasTurnsLeft(Planner& run) {
  return TableReader(run.cache, tableOf(run.stage.tables, kWaitingTable)).scan({}).row() != nullptr;
}

bool hasTurnsDue(Planner& run) {
  const ClosingState& closing = run.state.closing;
  const bool is_early = closing.midnight && wallClock() < *closing.midnight;
  return (is_early || !closing.had_batch || isClosing(run)) && hasTurnsLeft(run);
}

void planTurns(Planner& run) {
  run.state.closing.had_batch = true;
  run.state.closing.postponing = ClosingState::kListingsToo;
  KeyRange batch;
  TableReader table(run.cache, tableOf(run.stage.tables, kWaitingTable));
  uint64_t share = 0;
  for (Cursor rows = table.scan({}); rows.row() && !isClosing(run) && share < TurnRank::kWhole / kBatchesInALook;
       rows.seek(batch.to)) {
    share += TurnRank::shareIn(rows.row()->key);
    batch.to = prefixRange(rows.row()->key.substr(0, TurnRank::kBytes)).to;
  }
  run.stage.tasks.push_back(makeTask(BackupTask::kTakeTurns, batch, taking(run.width).weight));
}

void endTurns(Planner& run) {
  run.state.closing.look.spent_ms += takeMilliseconds(run);
  if (!hasTurnsLeft(run)) run.stage.tables.erase(kWaitingTable);
}

void endOwedWork(Planner& run) {
  ClosingState& closing = run.state.closing;
  closing.look.worked_ms += takeMilliseconds(run);
  // From now on each batch is followed by what it has found to do, so that its projects are saved tonight.
  closing.midnight.reset();
  closing.had_batch = false;
  closing.turns = 0;
}

void addTurnTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kOrderTurns, walk, writeOrder);
  kinds.add(BackupTask::kTakeTurns, walk, takeTurns);
}

}  // namespace sheaf
