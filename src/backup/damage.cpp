#include "backup/damage.h"

#include "backup/tidy.h"

namespace sheaf {
namespace {

Partitioning partitioning(size_t width) { return {TidyTask::kStoreAgain, 512, 0, shareOf(width, 8)}; }

void runStoreAgain(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.table(kDamagedTable), range, partitioning(walk.source.info().width), step)) return;
  for (Cursor rows = walk.table(kDamagedTable).scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    const std::optional<ObjectRecord> record = walk.catalog.record(id);
    if (!record || record->attributes.type != FileType::kRegular) continue;
    spawnFile(walk,
              {.node = {{id}, kAddUnknown}, .type = FileType::kRegular, .size = record->attributes.size, .alone = true},
              step);
  }
}

}  // namespace

void planStoreAgain(Planner& run) { run.partition(kDamagedTable, partitioning(run.width)); }

void addDamageTasks(TaskKinds& kinds, Walk& walk) { kinds.add(TidyTask::kStoreAgain, walk, runStoreAgain); }

}  // namespace sheaf
