#include "backup/partition.h"

#include "engine/merge.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr size_t kMostParts = 512;
constexpr size_t kDearRequestBytes = 256 * kKiB;
constexpr size_t kDearInputDepth = 4;
constexpr size_t kCheapInputDepth = 48;

}  // namespace

void planPartitions(SegmentCache& cache, const Table& table, const Partitioning& how, std::vector<Task>& tasks) {
  if (table.empty()) return;
  for (const KeyRange& part : TableReader(cache, table).divide({}, how.rows, kMostParts, how.group_bytes)) {
    tasks.push_back(makeTask(how.kind, part, how.weight));
  }
}

bool spawnPartitions(TableReader& table, const KeyRange& range, const Partitioning& how, Step& step) {
  const std::vector<KeyRange> parts = table.divide(range, how.rows, kMostParts, how.group_bytes);
  if (parts.size() <= 2) return false;
  for (const KeyRange& part : parts) step.spawn(makeTask(how.kind, part, how.weight));
  return true;
}

Table newerThan(Table table, uint64_t stamp) {
  std::erase_if(table, [&](const Segment& segment) { return segment.max_stamp <= stamp; });
  return table;
}

bool planMerges(Stage& stage, std::initializer_list<TableId> tables, size_t depth) {
  bool planned = false;
  for (const TableId table : tables) planned |= hasRows(stage.tables, table) && planMerge(stage, table, depth);
  return planned;
}

uint64_t joinRows(SegmentCache& cache, const Table& changed, const Table& catalog, uint64_t least, uint64_t most) {
  constexpr double kRequestsPerTask = 6;
  double rows = 0;
  double bytes = 1;
  for (const Segment& segment : changed) rows += static_cast<double>(segment.rows);
  for (const Segment& segment : catalog) bytes += static_cast<double>(segment.size);
  const double share =
      std::min(1.0, kRequestsPerTask * static_cast<double>(cache.state().store.requestCostBytes()) / bytes);
  return std::clamp(static_cast<uint64_t>(rows * share), least, most);
}

size_t inputDepth(SegmentCache& cache) {
  return cache.state().store.requestCostBytes() >= kDearRequestBytes ? kDearInputDepth : kCheapInputDepth;
}

void moveTable(Tables& tables, TableId from, TableId to) {
  tables[to] = std::move(tables[from]);
  tables.erase(from);
}

}  // namespace sheaf
