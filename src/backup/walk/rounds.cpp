#include "backup/walk/rounds.h"

#include <algorithm>

#include "backup/walk/scans.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

// Timestamps may be whole seconds, from a server's clock.
constexpr int64_t kRecentSeconds = 3;
// Each round gets at least one level deeper. After so many, the rest is walked at the risk of repeats.
constexpr uint32_t kMostRounds = 48;
constexpr uint32_t kMostLevels = 10;
// What a walk misses grows with its length and with the size of the subtrees that wait. A short one
// would lose more by another round.
constexpr uint64_t kWideEnough = 5000;  // directories
constexpr uint64_t kWideEnoughForLong = 50'000;
constexpr int64_t kShortWalkSeconds = 30;
constexpr uint64_t kTellingLevel = 1000;
constexpr uint64_t kRowsPerTask = 64;

Partitioning partitioning(size_t width) { return {BackupTask::kRound, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }

bool changedSince(const ListTask& task, Time time) {
  return task.changed && *task.changed >= time.seconds - kRecentSeconds;
}

size_t subdirectories(const DirectoryPage& page) {
  return std::ranges::count_if(page.entries, [](const DirectoryEntry& entry) {
    return entry.type == FileType::kDirectory || entry.type == FileType::kUnknown;
  });
}

bool shouldWait(const Walk& walk, const ListTask& task, const DirectoryPage& first) {
  const BackupState& state = walk.state;
  const bool long_walk = wallClock().seconds > state.stage_began.seconds + kShortWalkSeconds;
  if (state.rounds.pace == RoundsState::kOneLevelIfLong && task.changed && long_walk) return true;
  if (state.rounds.pace != RoundsState::kLevelByLevel) {
    return changedSince(task, state.stage_began) && state.rounds.count < kMostRounds;
  }
  // A large directory of files would hold up the next level.
  return task.changed || (state.rounds.count > 0 && first.resume && 2 * subdirectories(first) < first.entries.size());
}

RoundsState::Pace choosePace(Planner& run, const std::function<bool()>& source_is_changing) {
  const RoundsState& state = run.state.rounds;
  const uint64_t rows = rowCount(tableOf(run.stage.tables, inputOf(kNextRoundTable)));
  const uint64_t met = counter(run.stage.counters, "directories") - state.directories_met;
  // Where many of a level are leaves, the subtrees that are left are small.
  const bool near_leaves = met == 0 || (met >= kTellingLevel && 4 * rows < 3 * met);
  const bool worth_it = state.pace == RoundsState::kLevelByLevel && !near_leaves && rows < kWideEnoughForLong &&
                        state.count < kMostLevels && source_is_changing();
  if (!worth_it) return RoundsState::kChangedOnly;
  return rows < kWideEnough ? RoundsState::kLevelByLevel : RoundsState::kOneLevelIfLong;
}

}  // namespace

bool takeOnListing(Walk& walk, const ListTask& task, const DirectoryPage& first, Step& step) {
  const Policy& policy = task.directory.policy;
  // The catch-up compares a directory only for a reason of its own, which another task may not have had.
  const bool may_repeat =
      policy == kRescan ? walk.state.during(kWalkPhase) : policy != kRescanById && !policy.only_compare;
  if (!walk.state.logged || !may_repeat) return true;
  // Reading such a one twice costs less than a round would.
  const bool small_leaf = !first.resume && subdirectories(first) == 0;
  // The catch-up must know even of these: listing one again in a later round could take names away.
  if (small_leaf && policy.enter_known) return true;
  const Bytes key = idKey(task.directory.handle.id);
  if (!small_leaf) {
    if (changedSince(task, walk.state.walk_began) &&
        (walk.table(inputOf(kNextRoundTable)).get(key) || walk.table(kEnteredTable).get(key)))
      return false;
    if (shouldWait(walk, task, first)) {
      step.put(kNextRoundTable, key, encode(task.directory));
      return false;
    }
  }
  step.put(kEnteredTable, key, {});
  return true;
}

void planRound(Planner& run, const std::function<bool()>& source_is_changing) {
  run.state.rounds = {choosePace(run, source_is_changing), run.state.rounds.count + 1,
                      counter(run.stage.counters, "directories")};
  run.partition(inputOf(kNextRoundTable), partitioning(run.width));
}

void endRounds(Planner& run) {
  run.stage.tables.erase(kEnteredTable);
  run.state.rounds = {.directories_met = run.state.rounds.directories_met};
}

void runRound(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.table(inputOf(kNextRoundTable)), range, partitioning(walk.source.info().width), step))
    return;
  Cursor entered = walk.table(kEnteredTable).scan(range);
  TableReader& table = walk.table(inputOf(kNextRoundTable));
  const auto spawn = [&](const KeyRange& rest) {
    step.spawn(makeTask(BackupTask::kRound, rest, partitioning(walk.source.info().width).weight));
  };
  for (Cursor rows = table.scan(takeSomeBytes(table, range, kIdBytes, spawn)); rows.row(); rows.next()) {
    entered.seek(rows.row()->key);
    if (entered.row() && entered.row()->key == rows.row()->key) continue;
    spawnListing(walk, {decode<Node>(rows.row()->value)}, step);
  }
}

}  // namespace sheaf
