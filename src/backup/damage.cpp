#include "backup/damage.h"

#include "engine/partition.h"

namespace sheaf {
namespace {

Partitioning partitioning(size_t width) { return {BackupTask::kStoreAgain, 512, 0, shareOf(width, 8)}; }

}  // namespace

void planStoreAgain(SegmentCache& cache, Stage& stage, size_t width) {
  planPartitions(cache, tableOf(stage.tables, kDamagedTable), partitioning(width), stage.tasks);
}

void runStoreAgain(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.damaged, range, partitioning(walk.source.info().width), step)) return;
  for (Cursor rows = walk.damaged.scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    const std::optional<ObjectRecord> record = walk.catalog.record(id);
    if (!record || record->attributes.type != FileType::kRegular) continue;
    spawnFile(
        walk,
        {.node = {{id}, Way::kUnknown}, .type = FileType::kRegular, .size = record->attributes.size, .alone = true},
        step);
  }
}

}  // namespace sheaf
