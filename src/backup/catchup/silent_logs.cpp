#include "backup/catchup/silent_logs.h"

#include "backup/run/marks.h"

namespace sheaf {
namespace {

constexpr size_t kMostPlaces = 1024;
constexpr size_t kAtOnce = 32;

Partitioning doubting(size_t width) { return {BackupTask::kDoubtWays, 4096, kIdBytes, shareOf(width, 8)}; }

void doubtWays(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& dirty = walk.table(kDirtyObjects);
  if (spawnPartitions(dirty, range, doubting(walk.source.info().width), step)) return;
  std::set<ObjectId> met;
  for (Cursor rows = dirty.scan(range); rows.row(); rows.next()) met.insert(keyId(rows.row()->key));
  for (std::vector<ObjectId> level(met.begin(), met.end()); !level.empty();) {
    std::vector<ObjectId> above;
    parallelFor(level.size(), kAtOnce, [&](size_t i) {
      for (const Place& place : walk.catalog.places(level[i], kMostPlaces)) {
        step.put(kDirtyPlaces, placeKey(place), {});
        if (met.insert(place.parent).second) above.push_back(place.parent);
      }
    });
    level = std::move(above);
  }
}

}  // namespace

bool lacksALog(Planner& run) { return run.state.lacksALog(); }

void planDoubtingWays(Planner& run) { run.partition(kDirtyObjects, doubting(run.width)); }

void addSilentLogTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kDoubtWays, walk, doubtWays); }

}  // namespace sheaf
