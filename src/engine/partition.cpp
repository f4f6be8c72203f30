#include "engine/partition.h"

#include <algorithm>

#include "engine/merge.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr size_t kDearInputDepth = 4;
constexpr size_t kCheapInputDepth = 48;
// A walker fetches so much in one round trip, and few walkers get any of it. A stage to merge it takes several.
constexpr uint64_t kSmallInputBytes = 4 * kMiB;
constexpr size_t kSmallInputDepth = 32;
// Through the run's cache the store is asked only once, and a walker can keep about so much.
constexpr uint64_t kSharedInputBytes = 32 * kMiB;

}  // namespace

std::vector<Task> partition(TableReader& table, const KeyRange& range, const Partitioning& how) {
  const std::vector<KeyRange> parts = how.measure == Partitioning::kRows
                                          ? table.divide(range, how.rows, how.most_parts, how.group_bytes)
                                          : table.divideWork(range, how.rows, how.most_parts, how.group_bytes);
  std::vector<Task> tasks(parts.size());
  std::ranges::transform(parts, tasks.rbegin(), [&](const KeyRange& part) {
    return Task{how.kind.value, how.weight, how.state ? how.state(part) : encode(part)};
  });
  return tasks;
}

void planPartitions(SegmentCache& cache, const Table& table, const Partitioning& how, std::vector<Task>& tasks) {
  if (table.empty()) return;
  TableReader reader(cache, table);
  std::ranges::move(partition(reader, {}, how), std::back_inserter(tasks));
}

bool spawnPartitions(TableReader& table, const KeyRange& range, const Partitioning& how, Step& step) {
  std::vector<Task> tasks = partition(table, range, how);
  if (tasks.size() < 2) return false;
  for (Task& task : tasks) step.spawn(std::move(task));
  return true;
}

Table newerThan(Table table, uint64_t stamp) {
  std::erase_if(table, [&](const Segment& segment) { return segment.max_stamp <= stamp; });
  for (Segment& entry : table) {
    if (entry.isList() && entry.min_stamp <= stamp) entry.newer_than = std::max(entry.newer_than, stamp);
  }
  return table;
}

bool planMerges(Stage& stage, std::initializer_list<TableId> tables, size_t depth) {
  bool planned = false;
  for (const TableId table : tables) planned |= hasRows(stage.tables, table) && planMerge(stage, table, depth);
  return planned;
}

uint64_t joinRows(SegmentCache& cache, const Table& changed, const Table& catalog, uint64_t least, uint64_t most) {
  // Each task also pays for an index and a page of every layer, so tasks grow once there are enough of them.
  constexpr uint64_t kEnoughTasks = 1024;
  const uint64_t request = cache.state().store.requestCostBytes();
  const uint64_t bytes = storedBytes(catalog);
  const uint64_t tasks =
      std::max<uint64_t>(1, bytes / std::clamp(bytes / kEnoughTasks, 6 * request + 1, 24 * request + 1));
  return std::clamp(rowCount(changed) / tasks, least, most);
}

size_t inputDepth(SegmentCache& cache, const Table& table) {
  const uint64_t bytes = storedBytes(table);
  if (!requestsAreDear(cache.state().store) || (cache.state().shared != nullptr && bytes <= kSharedInputBytes))
    return kCheapInputDepth;
  return bytes <= kSmallInputBytes ? kSmallInputDepth : kDearInputDepth;
}

void moveTable(Tables& tables, TableId from, TableId to) {
  tables[to] = std::move(tables[from]);
  tables.erase(from);
}

}  // namespace sheaf
