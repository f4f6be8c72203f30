#pragma once

// Tasks whose state is a KeyRange of some table.

#include "engine/program.h"

namespace sheaf {

// The stage's table, or an empty one.
inline Table tableOf(const Tables& tables, TableId id) {
  const auto found = tables.find(id);
  return found == tables.end() ? Table{} : found->second;
}

inline bool hasRows(const Tables& tables, TableId id) {
  const auto found = tables.find(id);
  return found != tables.end() && !found->second.empty();
}

// A value of any program's enum of tasks.
struct AnyKind {
  template <typename Kind>
  AnyKind(Kind kind) : value(static_cast<uint8_t>(kind)) {}
  uint8_t value;
};

// How to turn a range of a table into tasks.
struct Partitioning {
  enum Measure : uint8_t { kRows, kMergeWork };

  AnyKind kind;
  uint64_t rows;       // of one task, or its mergeWork(). A task may be up to twice as large.
  size_t group_bytes;  // keys that share this prefix stay together; 0 allows any cut
  uint32_t weight = 1;
  size_t most_parts = 512;  // larger parts split themselves again when they run
  Measure measure = kRows;
  std::function<Bytes(const KeyRange& part)> state;  // of a part's task; by default the encoded range
};

// The one place where work is split by key: tasks that cover `range`, or one if it is small. The lowest keys come
// last, and so run first. It reads indexes only.
std::vector<Task> partition(TableReader& table, const KeyRange& range, const Partitioning& how);
// For advance(): adds tasks that cover the table.
void planPartitions(SegmentCache& cache, const Table& table, const Partitioning& how, std::vector<Task>& tasks);
// For such a task: if its range is too large for one, spawns its parts and returns true.
bool spawnPartitions(TableReader& table, const KeyRange& range, const Partitioning& how, Step& step);

// The rows of `changed` for one task that joins them with `catalog`: at least `least`, and enough to span
// several requests' worth of the catalog. Smaller tasks would fetch the same pages on many walkers.
uint64_t joinRows(SegmentCache& cache, const Table& changed, const Table& catalog, uint64_t least,
                  uint64_t most = 16384);

// Gives a table another id, under which the next stage reads it while it writes the first anew.
void moveTable(Tables& tables, TableId from, TableId to);

// The segments that hold rows with a higher stamp. A list that has others too still counts those in rowCount().
Table newerThan(Table table, uint64_t stamp);

// planMerge() for several tables at once.
bool planMerges(Stage& stage, std::initializer_list<TableId> tables, size_t depth);

// The weight of a task of which a walker should run that many at once.
inline uint32_t shareOf(size_t width, size_t at_once) { return (width - 1) / at_once + 1; }

// How many segments may overlap in a table that a stage reads.
constexpr size_t kWorkingDepth = 24;
// How many may overlap in a scratch table that all walkers read. Where requests are dear, each would make one for every
// segment of a large one.
size_t inputDepth(SegmentCache& cache, const Table& table);

}  // namespace sheaf
