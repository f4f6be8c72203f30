#include "backup/tables.h"

#include "engine/merge.h"

namespace sheaf {
namespace {

// The store holds a merge's rows twice until its stage ends, so large merges take turns.
constexpr uint64_t kMergedAloneBytes = 4 * kGiB;

}  // namespace

void putUnlisted(Step& step, ObjectId id, int error) {
  step.put(kObjectsTable, listedKey(id, UINT64_MAX, UINT64_MAX), {});
  step.put(kRevisitTable, idKey(id), encode(FileType::kDirectory));
  step.put(kUnlistedTable, idKey(id), {});
  putNote(step, {.reason = Note::kUnlisted, .id = id, .error = error});
}

bool mergeCatalog(Stage& stage, const BackupState& state, size_t deepest, size_t wanted) {
  bool planned = false;
  for (const TableId id : {kNamesTable, kObjectsTable}) {
    if (overlapDepth(stage.tables[id]) <= deepest) continue;
    const uint64_t before = storedBytes(stage.tables[id]);
    planned |= planMerge(stage, id, wanted, Deletions::kHide, state.base_stamp);
    if (before - storedBytes(stage.tables[id]) > kMergedAloneBytes) break;
  }
  return planned;
}

}  // namespace sheaf
