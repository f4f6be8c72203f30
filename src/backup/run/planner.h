#pragma once

#include "backup/run/context.h"

namespace sheaf {

// Among the tables of a row, it stands for both names and objects.
constexpr TableId kCatalog = kNamesTable;
// How many segments a lookup in a snapshot may have to read. Each costs every night about a quarter more requests
// (journal/folding-by-ranges.md).
constexpr size_t kCatalogDepth = 4;
// Likewise, in its other tables.
constexpr size_t kSnapshotDepth = 8;

// What the functions in the table of stages are given. They run on the lead, and a call may be lost and repeated.
struct Planner {
  BackupContext& context;
  Stage& stage;
  BackupState& state;
  StageCursor& cursor = state.cursor;
  SegmentCache& cache = context.services.cache;
  const size_t width = context.source.info().width;

  const Handover& handover() const { return context.handover(state); }
  bool has(TableId table) const { return hasRows(stage.tables, table); }
  // By how much a counter has grown since the row began.
  uint64_t added(std::string_view name) const { return counter(stage.counters, name) - counter(cursor.counted, name); }
  // Adds tasks that cover one of the stage's tables.
  void partition(TableId table, const Partitioning& how) {
    planPartitions(cache, tableOf(stage.tables, table), how, stage.tasks);
  }

  // Plans merges of those tables that are too deep to be read. False if none is.
  bool merge(std::span<const TableId> tables);
  // The same for the catalog. It goes well below `deepest`, so that the next few stages need none.
  bool mergeCatalog(size_t deepest = kWorkingDepth, size_t wanted = 5);
  // A stage costs its commits, however little it does. So one that merges takes along what would soon need another.
  void mergeOthers();
};

// A night's share of keeping the catalog small: planFold() in engine/merge.h.
void foldCatalog(Planner& run);
// It may have left many segments outside of lists.
void listFolded(Planner& run);

}  // namespace sheaf
