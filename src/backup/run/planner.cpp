#include "backup/run/planner.h"

#include "engine/merge.h"

namespace sheaf {
namespace {

// The store holds a merge's rows twice until its stage ends, so large merges take turns. A first backup needs as
// much room for its twins.
constexpr uint64_t kMergedAloneBytes = 4 * kGiB;

}  // namespace

bool Planner::merge(std::span<const TableId> tables) {
  bool planned = false;
  for (const TableId table : tables) {
    // The notes are read once, and stay with the snapshot.
    const size_t depth = table == kNotesTable ? kWorkingDepth : inputDepth(cache, tableOf(stage.tables, table));
    planned |= table == kCatalog ? mergeCatalog() : planMerges(stage, {table}, depth);
  }
  if (planned) mergeOthers();
  return planned;
}

bool Planner::mergeCatalog(size_t deepest, size_t wanted) {
  bool planned = false;
  for (const TableId id : {kNamesTable, kObjectsTable}) {
    const size_t depth = overlapDepth(stage.tables[id]) <= deepest ? deepest : wanted;
    const uint64_t before = storedBytes(stage.tables[id]);
    planned |= planMerge(stage, id, depth, Deletions::kHide, state.base_stamp);
    if (state.base && before - storedBytes(stage.tables[id]) > kMergedAloneBytes) break;
  }
  return planned;
}

void Planner::mergeOthers() {
  for (const auto& [id, table] : stage.tables) {
    const bool borrowed = id == kReusableTable || id == kDamagedTable || id == kFormerNamesTable ||
                          id == kFormerObjectsTable || id == kLastNotesTable;
    if (id >= kNotesTable && id < kFirstInputTable && !borrowed) planMerges(stage, {id}, kSnapshotDepth);
  }
}

void foldCatalog(Planner& run) {
  for (const TableId id : {kNamesTable, kObjectsTable}) planFold(run.stage, run.cache, id, run.state.base_stamp);
}

void listFolded(Planner& run) { run.mergeCatalog(); }

}  // namespace sheaf
