#include "backup/rounds.h"

#include <algorithm>

#include "backup/partition.h"
#include "engine/merge.h"

namespace sheaf {
namespace {

// Timestamps may be whole seconds, from a server's clock.
constexpr int64_t kClockSlackSeconds = 3;
// Each round gets at least one level deeper. After so many, the rest is walked at the risk of repeats.
constexpr uint32_t kMostRounds = 48;
constexpr uint64_t kRowsPerTask = 64;

Partitioning partitioning(size_t width) { return {BackupTask::kRound, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }

bool changedSince(const ListTask& task, Time time) {
  return task.changed && *task.changed >= time.seconds - kClockSlackSeconds;
}

// Reading it twice costs less than a round would.
bool isSmallLeaf(const DirectoryPage& page) {
  return !page.resume && std::ranges::none_of(page.entries, [](const DirectoryEntry& entry) {
    return entry.type == FileType::kDirectory || entry.type == FileType::kUnknown;
  });
}

}  // namespace

bool takeOnListing(Walk& walk, const ListTask& task, const DirectoryPage& first, Step& step) {
  const Way way = task.directory.way;
  if (!walk.state.logged || (way != Way::kFresh && way != Way::kUnknown)) return true;
  const bool leaf = isSmallLeaf(first);
  // The catch-up must know even of these: listing one again in a later round could take names away.
  if (leaf && way == Way::kFresh) return true;
  const Bytes key = idKey(task.directory.handle.id);
  if (!leaf && changedSince(task, walk.state.walk_began)) {
    if (walk.put_off.get(key) || walk.entered.get(key)) return false;
    if (changedSince(task, walk.state.stage_began) && walk.state.rounds < kMostRounds) {
      step.put(kPutOffTable, key, encode(task.directory));
      return false;
    }
  }
  step.put(kEnteredTable, key, {});
  return true;
}

bool planRound(SegmentCache& cache, Stage& stage, BackupState& state, size_t width) {
  if (!hasRows(stage.tables, kPutOffTable)) {
    // From here on directories can be dropped, and the catalog tells which are listed.
    stage.tables.erase(kEnteredTable);
    state.rounds = 0;
    return false;
  }
  if (planMerges(stage, {kPutOffTable, kEnteredTable}, kWorkingDepth)) return true;
  ++state.rounds;
  moveTable(stage.tables, kPutOffTable, kPutOffInput);
  planPartitions(cache, stage.tables[kPutOffInput], partitioning(width), stage.tasks);
  return true;
}

void runRound(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.put_off, range, partitioning(walk.source.info().width), step)) return;
  Cursor entered = walk.entered.scan(range);
  for (Cursor rows = walk.put_off.scan(range); rows.row(); rows.next()) {
    entered.seek(rows.row()->key);
    if (entered.row() && entered.row()->key == rows.row()->key) continue;
    spawnListing(walk, {decode<Node>(rows.row()->value)}, step);
  }
}

}  // namespace sheaf
