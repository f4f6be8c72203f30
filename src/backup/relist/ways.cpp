// Where ids stand for paths, a directory's stamp is asked for by its path, and another directory with equal times may
// have answered. It has not if each directory above it was still unchanged afterwards. That goes for those too, so they
// are asked level by level, from the deepest up. An answer from a cache may be older than those for the level below, so
// the cache is outlasted before each level.

#include "backup/run/ways.h"

#include "backup/night/wind_down.h"
#include "backup/relist/proof_tasks.h"
#include "backup/run/change_signs.h"
#include "backup/run/mount_kinds.h"

namespace sheaf {
namespace {

// By the last listings. Zero if they do not have it.
ObjectId parentOf(Walk& walk, ObjectId id) {
  for (const Place& place : walk.catalog.places(id, 1)) {
    if (walk.catalog.name(place) == NameRow{id, FileType::kDirectory}) return place.parent;
  }
  return {};
}

std::optional<uint64_t> depthOf(Walk& walk, ObjectId id) {
  std::set<ObjectId> passed;
  for (; id != walk.catalog.root; id = parentOf(walk, id)) {
    if (!id || !passed.insert(id).second) return std::nullopt;
  }
  return passed.size();
}

bool isTooDeep(Walk& walk, ByteView key) {
  return key < levelKey(kMostCachedLevels) && walk.table(kRestedTable).get(idKey({}));
}

void checkWay(Walk& walk, ByteView key, Step& step) {
  const ObjectId id = keyId(key.substr(kLevelBytes));
  const std::vector<DirectoryVisit> visits = visitsOf(walk, id);
  if (visits.empty() || !goesByPath(walk, visits.back())) return;
  if (isTooDeep(walk, key)) return spoil(visits.back().node, Unrest::kChanged, {}, step);
  DirectoryVisit met;
  const Outcome outcome = meet(walk, visits.back().node, met);
  if (isExcused(walk, id, outcome) || (outcome.ok() && provesListing(visits, met))) return;
  if (walk.state.relist.checked_ways) return noteChange(step, id, ChangeSign::kLeft);
  spoil(visits.back().node, Unrest::kChanged, {}, step);
}

}  // namespace

bool goesByPath(const Planner& run) {
  return run.context.source.info().trust.ids == Trust::Ids::kByPath ||
         counter(run.stage.counters, kByPathCounter) > 0 || !kindsOfMounts(run).by_path.empty();
}

bool needsWays(Planner& run) { return run.state.relist.proved && goesByPath(run); }

void planFindingWays(Planner& run) {
  run.stage.tables.erase(kWaysTable);
  run.state.relist.next_level.clear();
  run.partition(kVisitsTable, partitioningOf(BackupTask::kFindWays, run.width));
}

void planCheckingWays(Planner& run) {
  if (run.added(kSpoiledCounter) > 0) return;
  if (const std::optional<KeyRange> level = takeNextLevel(run))
    run.stage.tasks.push_back(makeTask(BackupTask::kCheckLevel, *level));
}

void endCheckingWays(Planner& run) {
  if (needsWays(run)) run.state.relist.proved = run.added(kSpoiledCounter) == 0 && !leftTreeUnproved(run);
}

void runFindWays(Walk& walk, const KeyRange& range, Step& step) {
  std::set<ObjectId> parents;
  forEachId(walk, walk.table(kVisitsTable), BackupTask::kFindWays, range, step, [&](ObjectId id, auto rows) {
    const ObjectId parent = goesByPath(walk, decode<DirectoryVisit>(rows[0].value)) ? parentOf(walk, id) : ObjectId{};
    const std::optional<uint64_t> depth = parents.insert(parent).second ? depthOf(walk, parent) : std::nullopt;
    if (depth) step.put(kWaysTable, levelKey(*depth) + idKey(parent), {});
  });
}

void runCheckLevel(Walk& walk, const KeyRange& range, Step& step) {
  if (!isTooDeep(walk, range.from)) runOutlastCache(walk, {}, step);
  step.spawn(makeTask(BackupTask::kCheckWays, range));
}

void runCheckWays(Walk& walk, const KeyRange& range, Step& step) {
  Partitioning how = partitioningOf(BackupTask::kCheckWays, walk.source.info().width);
  how.group_bytes = 0;
  if (spawnPartitions(walk.table(kWaysTable), range, how, step)) return;
  std::vector<Bytes> keys;
  for (Cursor rows = walk.table(kWaysTable).scan(range); rows.row(); rows.next()) keys.emplace_back(rows.row()->key);
  parallelFor(keys.size(), kRelistConcurrency, [&](size_t i) { checkWay(walk, keys[i], step); });
}

}  // namespace sheaf
