// Joining listings with the names that the catalog holds.

#include <algorithm>

#include "backup/walk/walk.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

// The more entries are sorted by id together, the fewer blocks of records each batch needs.
constexpr uint64_t kCompareEntries = 32768;
// What one task removes. A directory that has lost more goes the way of huge ones.
constexpr size_t kMostRemovals = 65536;

}  // namespace

std::vector<Entry> joinNames(Walk& walk, const NamesTask& task, std::vector<DirectoryEntry> listed, Step& step) {
  std::vector<Entry> entries;
  entries.reserve(listed.size());
  for (DirectoryEntry& entry : listed) entries.push_back({std::move(entry)});
  if (startsEmpty(task.directory.way)) return entries;

  const auto name = [](const Entry& entry) { return ByteView(entry.listed.name); };
  std::ranges::sort(entries, {}, name);
  entries.erase(std::ranges::unique(entries, {}, name).begin(), entries.end());

  const ObjectId id = task.directory.handle.id;
  const bool removes = task.complete && isRescan(task.directory.way);
  Cursor rows = walk.catalog.names.scan(task.range);
  size_t removals = 0;
  // Moves the cursor up to `key`; an empty one is the end.
  const auto advance = [&](const Bytes& key) {
    const auto before = [&] { return rows.row() && (key.empty() || rows.row()->key < key); };
    for (; removes && removals < kMostRemovals && before(); rows.next(), ++removals) {
      removeName(parseNameKey(rows.row()->key), decodeName(rows.row()->value), step);
    }
    if (!before()) return;
    if (removes) {
      const NamesTask rest{task.directory, {Bytes(rows.row()->key), key.empty() ? task.range.to : key}};
      step.spawn(makeTask(BackupTask::kRemoveNames, rest));
    }
    if (!key.empty()) rows.seek(key);
  };
  for (Entry& entry : entries) {
    const Bytes key = nameKey(id, entry.listed.name);
    advance(key);
    if (!rows.row() || rows.row()->key != key) continue;
    entry.held = decodeName(rows.row()->value);
    rows.next();
  }
  advance({});
  if (task.directory.way != Way::kSweep) return entries;
  std::erase_if(entries, [&](const Entry& entry) {
    const DirectoryEntry& now = entry.listed;
    return entry.held == NameRow{now.id, now.type} && !walk.filter.match(task.directory, now.name, now.type, now.id);
  });
  return entries;
}

void runRemoveNames(Walk& walk, NamesTask task, Step& step) {
  task.complete = true;
  joinNames(walk, task, {}, step);
}

bool spawnNameRanges(Walk& walk, TableReader& table, BackupTask kind, NamesTask task, uint64_t rows, Step& step) {
  constexpr size_t kMostParts = 256;
  const std::vector<KeyRange> parts = table.divide(task.range, rows, kMostParts, 0);
  if (parts.size() < 2) return false;
  for (const KeyRange& part : parts) {
    task.range = part;
    step.spawn(makeTask(kind, task, walk.weighRequests(kBatchLanes)));
  }
  return true;
}

void runCompare(Walk& walk, const NamesTask& task, Step& step) {
  if (spawnNameRanges(walk, walk.seen, BackupTask::kCompare, task, kCompareEntries, step)) return;
  const Budget::Lease memory = walk.large_listings.take();
  std::vector<DirectoryEntry> listed;
  for (Cursor rows = walk.seen.scan(task.range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    listed.push_back({parseNameKey(rows.row()->key).name, row.type, row.id});
  }
  spawnBatches(walk, task.directory, joinNames(walk, task, std::move(listed), step), nullptr, step);
}

}  // namespace sheaf
