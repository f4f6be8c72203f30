#include "backup/night/unconfirmed.h"

#include <algorithm>

#include "backup/night/long_rescan.h"
#include "backup/night/wind_down.h"
#include "backup/run/ways.h"
#include "backup/walk/paths.h"
#include "backup/walk/rescan_entries.h"

namespace sheaf {
namespace {

constexpr std::string_view kConfirmedCounter = "look_confirmed";
constexpr size_t kAskedAtOnce = 16;

struct LevelTask {
  KeyRange range;
  bool climbs = true;
  bool waits = true;  // for the cache
};

Partitioning ranking(size_t width) { return {BackupTask::kRankUnconfirmed, 4096, 0, shareOf(width, 8)}; }

Partitioning confirming(bool climbs, size_t width) {
  return {
      .kind = BackupTask::kConfirm, .rows = 256, .weight = shareOf(width, 8), .state = [climbs](const KeyRange& part) {
        return encode(LevelTask{part, climbs});
      }};
}

bool hasTime(const Walk& walk) { return walk.source.allows(WindDownSource::Calls::kListings); }

TableReader unconfirmedOf(const Planner& run) { return {run.cache, tableOf(run.stage.tables, kUnconfirmedTable)}; }

void rank(Walk& walk, ObjectId directory, Step& step) {
  const Bytes path = walk.catalog.path(directory).value_or("");
  step.put(kWaysTable, levelKey(path.empty() ? 0 : 1 + std::ranges::count(path, '/')) + idKey(directory), {});
}

void leaveOutstandingParent(Walk& walk, ObjectId id, Step& step) {
  const std::optional<Place> place = id == walk.catalog.root ? std::nullopt : walk.catalog.placeOf(id);
  if (!place) return;
  step.put(kUnconfirmedTable, idKey(place->parent), {});
  rank(walk, place->parent, step);
}

void rankAll(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& table = walk.table(kUnconfirmedTable);
  if (spawnPartitions(table, range, ranking(walk.source.info().width), step)) return;
  for (Cursor rows = table.scan(range); rows.row() && hasTime(walk); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    if (rows.row()->key == wayToKey(id)) {
      step.erase(kUnconfirmedTable, rows.row()->key);
      leaveOutstandingParent(walk, id, step);
    } else if (id) {
      rank(walk, id, step);
    }
  }
}

void confirmOne(Walk& walk, ObjectId id, bool climbs, Step& step) {
  // Nothing that was read in it is in the snapshot.
  const std::optional<Bytes> path = walk.catalog.path(id);
  if (!path) return step.erase(kUnconfirmedTable, idKey(id));
  PathFinder finder(walk, PathFinder::kRemembering);
  const PathFinder::Stop stop = finder.goTo(*path);
  if (isPostponed(stop.outcome)) return;
  if (!stop.name.empty() || finder.directory().handle.id != id) {
    noteDisturbed(walk, id, step);
  } else if (!confirmStillness(walk, finder.directory().handle, step).ok()) {
    return;
  }
  step.erase(kUnconfirmedTable, idKey(id));
  step.count(kConfirmedCounter);
  if (climbs) leaveOutstandingParent(walk, id, step);
}

void confirm(Walk& walk, const LevelTask& task, Step& step) {
  TableReader& ways = walk.table(kWaysTable);
  if (!hasTime(walk) || spawnPartitions(ways, task.range, confirming(task.climbs, walk.source.info().width), step))
    return;
  std::vector<ObjectId> ids;
  for (Cursor rows = ways.scan(task.range); rows.row(); rows.next())
    ids.push_back(keyId(rows.row()->key.substr(kLevelBytes)));
  parallelFor(ids.size(), std::min(kAskedAtOnce, walk.source.info().width),
              [&](size_t i) { confirmOne(walk, ids[i], task.climbs, step); });
}

void confirmLevel(Walk& walk, const LevelTask& task, Step& step) {
  const std::optional<Bytes> seconds = walk.table(kUnconfirmedTable).get(idKey({}));
  if (seconds && task.climbs && task.range.from < levelKey(kMostCachedLevels + 1))
    noteDisturbed(walk, walk.catalog.root, step);
  const Instant end = now() + (seconds && task.waits ? decode<uint64_t>(*seconds) : 0) * 1s;
  while (now() < end && hasTime(walk)) sleepFor(100ms);
  step.spawn(makeTask(BackupTask::kConfirm, task));
}

}  // namespace

bool awaitsConfirmation(const Planner& run) {
  return !isDisturbed(run) && unconfirmedOf(run).scan({prefixRange(idKey({})).to, {}}).row() != nullptr;
}

bool hasConfirmedAny(const Planner& run) { return counter(run.stage.counters, kConfirmedCounter) > 0; }

bool confirmsTonight(Planner& run) {
  if (!run.has(kUnconfirmedTable) || windDownOf(run.stage.counters) == WindDown::kAtOnce) return false;
  // It has no proof to gain, but must still name the directories whose changes the cache has hidden.
  if (isDisturbed(run)) return goesOn(run) && !isWindingDown(run) && unconfirmedOf(run).get(idKey({}));
  // Otherwise passes follow.
  return goesOn(run) || isWindingDown(run);
}

void planRankingUnconfirmed(Planner& run) {
  WindDownState& wind_down = run.state.wind_down;
  const Time now = run.context.services.clock();
  wind_down.rescan_progress.worked_ms += millisecondsBetween(std::exchange(wind_down.counted_until, now), now);
  run.stage.tables.erase(kWaysTable);
  run.state.relist.next_level.clear();
  run.partition(kUnconfirmedTable, ranking(run.width));
}

void planConfirming(Planner& run) {
  std::optional<KeyRange> level = takeNextLevel(run);
  if (!level) return;
  const bool climbs = !isDisturbed(run);
  if (!climbs) level->to = run.state.relist.next_level = endOfLevel(levelKey(0));
  // The source itself outlasts what earlier nights have left in the cache.
  const Counters& counters = run.stage.counters;
  const bool waits = hasConfirmedAny(run) || counter(counters, "directories") + counter(counters, "files_read") > 0;
  run.stage.tasks.push_back(makeTask(BackupTask::kConfirmLevel, LevelTask{*level, climbs, waits}));
}

// This time is not the backlog's, which would otherwise seem to have had its share.
void endConfirming(Planner& run) {
  if (run.has(kWaysTable)) run.state.wind_down.counted_until = run.context.services.clock();
  run.stage.tables.erase(kWaysTable);
}

void addConfirmingTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kRankUnconfirmed, walk, rankAll);
  kinds.add(BackupTask::kConfirmLevel, walk, confirmLevel);
  kinds.add(BackupTask::kConfirm, walk, confirm);
}

}  // namespace sheaf
