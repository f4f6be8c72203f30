// Joining listings with the names that the catalog holds.

#include <algorithm>

#include "backup/walk/absences.h"
#include "backup/walk/rescan_entries.h"
#include "backup/walk/write.h"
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
  if (task.directory.policy.catalog_empty) return entries;

  const auto name = [](const Entry& entry) { return ByteView(entry.listed.name); };
  std::ranges::sort(entries, {}, name);
  entries.erase(std::ranges::unique(entries, {}, name).begin(), entries.end());

  const ObjectId id = task.directory.handle.id;
  const bool removes = task.complete && task.directory.policy.remove_missing;
  Cursor rows = walk.catalog.names.scan(task.range);
  std::vector<Entry> lacking;
  // Moves the cursor up to `key`; an empty one is the end.
  const auto advance = [&](const Bytes& key) {
    const auto before = [&] { return rows.row() && (key.empty() || rows.row()->key < key); };
    for (; removes && lacking.size() < kMostRemovals && before(); rows.next()) {
      lacking.push_back({{parseNameKey(rows.row()->key).name}, decodeName(rows.row()->value), /*shown=*/false});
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
  for (const Entry& gone : confirmAbsences(walk, task.directory, std::move(lacking), entries, step)) {
    removeName(task.directory.policy, {id, gone.listed.name}, *gone.held, step);
  }
  selectEntries(walk, task.directory, entries, step);
  if (task.directory.policy != kRescanById) return entries;
  std::erase_if(entries, [&](const Entry& entry) {
    const DirectoryEntry& now = entry.listed;
    return entry.held == NameRow{now.id, now.type} && !walk.filter.match(task.directory, now.name, now.type, now.id);
  });
  return entries;
}

void runRemoveNames(Walk& walk, NamesTask task, Step& step) {
  task.complete = true;
  spawnBatches(walk, task.directory, joinNames(walk, task, {}, step), nullptr, step);
}

bool spawnNameRanges(Walk& walk, TableReader& table, AnyKind kind, const NamesTask& task, uint64_t rows, Step& step) {
  const auto state = [&](const KeyRange& part) { return encode(NamesTask{task.directory, part, task.complete}); };
  const uint32_t weight = walk.weighRequests(kBatchConcurrency);
  return spawnPartitions(table, task.range, {.kind = kind, .rows = rows, .weight = weight, .state = state}, step);
}

void runCompare(Walk& walk, const NamesTask& task, Step& step) {
  // Its listing may have been cut short.
  if (task.directory.policy.only_compare && !walk.source.allows(WindDownSource::Calls::kAll)) return;
  if (spawnNameRanges(walk, walk.table(inputOf(kSeenTable)), BackupTask::kCompare, task, kCompareEntries, step)) return;
  const Budget::Lease memory = walk.large_listings.take();
  std::vector<DirectoryEntry> listed;
  for (Cursor rows = walk.table(inputOf(kSeenTable)).scan(task.range); rows.row(); rows.next()) {
    listed.emplace_back(decode<DirectoryEntry>(rows.row()->value)).name = parseNameKey(rows.row()->key).name;
  }
  spawnBatches(walk, task.directory, joinNames(walk, task, std::move(listed), step), nullptr, step);
}

}  // namespace sheaf
