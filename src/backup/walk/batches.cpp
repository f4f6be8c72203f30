// The entries of a directory, some hundreds at a time.

#include <algorithm>

#include "backup/walk/backlog.h"
#include "backup/walk/by_place.h"
#include "backup/walk/entries.h"
#include "backup/walk/rescan_entries.h"
#include "backup/walk/sightings.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

// A task stops once its entries have cost twice what it expected, plus this.
constexpr size_t kTaskSlack = 128 * kKiB;
// Each such task lists the whole directory.
constexpr uint64_t kDoubtsPerTask = 16384;

uint64_t numberOf(const Entry& entry) { return entry.listed.number; }

// Sorts the entries by id, and fetches their records with a few cursors, as far as memory allows.
void joinRecords(Walk& walk, std::vector<Entry>& entries, std::vector<std::optional<Bytes>>& stored) {
  constexpr size_t kEntriesPerCursor = 64;
  std::ranges::sort(entries, {}, &Entry::guess);
  stored.resize(entries.size());
  size_t bytes = 0;
  const size_t cursors = (entries.size() - 1) / kEntriesPerCursor + 1;
  parallelFor(cursors, cursors, [&](size_t cursor) {
    size_t i = cursor * kEntriesPerCursor;
    const size_t end = std::min(i + kEntriesPerCursor, entries.size());
    while (i < end && !entries[i].guess()) ++i;
    if (i == end) return;
    // A cursor that hid deletions would read on through all that a dropped tree has left, for each key that it lacks.
    Cursor rows = walk.catalog.objects.scan({recordKey(entries[i].guess()), recordKey(entries[end - 1].guess()) + '\0'},
                                            Deletions::kShow);
    for (; i < end && bytes < kTaskSlack; ++i) {
      const Bytes key = recordKey(entries[i].guess());
      rows.seek(key);
      const bool found = rows.row() && rows.row()->key == key && !rows.row()->deleted;
      bytes += stored[i].emplace(found ? rows.row()->value : ByteView()).size();
    }
  });
}

// What one task may have in flight, and may spend.
class TaskBudget {
 public:
  TaskBudget(Walk& walk, size_t count)
      : walk_(walk),
        expected_(std::min(count * walk.entry_bytes, kTaskBytes)),
        concurrency_(std::clamp<size_t>(expected_ / walk.entry_bytes, 1, walk.weighRequests(kBatchConcurrency))),
        memory_(walk.entry_memory.take(expected_)),
        requests_(walk.requests.take(walk.callsFor(concurrency_))) {}

  size_t concurrency() const { return concurrency_; }
  size_t fitting(size_t entries) const { return std::clamp<size_t>(expected_ / walk_.entry_bytes, 1, entries); }
  bool usedUp() const { return spent_ >= 2 * expected_ + kTaskSlack; }
  void spend(size_t bytes) {
    spent_ += bytes;
    walk_.noteEntryCost(bytes);
  }

 private:
  Walk& walk_;
  size_t expected_;
  size_t concurrency_;
  size_t spent_ = 0;
  Budget::Lease memory_;
  Budget::Lease requests_;
};

size_t takeOnFibers(TaskBudget& budget, size_t count, const std::function<size_t(size_t)>& take) {
  size_t next = 0;
  parallelFor(budget.concurrency(), budget.concurrency(), [&](size_t) {
    while (next < count && !budget.usedUp()) budget.spend(take(next++));
  });
  return next;
}

// Takes the unchanged files, and leaves the other entries.
void takeUnchanged(EntryTaker& taker, size_t length, std::vector<Entry>& entries, std::vector<Prefetched>& prefetched) {
  size_t left = 0;
  for (size_t first = 0; first < entries.size(); first += length) {
    const size_t count = std::min(length, entries.size() - first);
    const std::vector<bool> taken =
        taker.takeUnchanged(std::span(entries).subspan(first, count), std::span(prefetched).subspan(first, count));
    for (size_t i = 0; i < count; ++i) {
      if (taken[i]) continue;
      std::swap(entries[left], entries[first + i]);
      prefetched[left++] = prefetched[first + i];
    }
  }
  entries.resize(left);
}

// Leaves in the batch what it has no budget for.
void takeBatch(Walk& walk, Directory::Runs runs, BatchTask& batch, EntryTaker& taker) {
  std::vector<Entry>& entries = batch.entries;
  const Policy& policy = batch.directory.policy;
  std::vector<std::optional<Bytes>> stored;
  // Where held entries are skipped, few records are asked for.
  const bool skips = policy.skip_held && (!policy.replace_names || policy.by_numbers || walk.source.info().lists_ids);
  if (!policy.catalog_empty && !skips) joinRecords(walk, entries, stored);
  if (policy.catalog_empty && walk.source.info().run_length > 1) std::ranges::sort(entries, {}, numberOf);
  std::vector<Prefetched> prefetched(entries.size());
  for (size_t i = 0; i < stored.size(); ++i) prefetched[i].record = stored[i];
  if (runs.statuses > 1 && !stored.empty()) takeUnchanged(taker, runs.statuses, entries, prefetched);
  if (entries.empty()) return;

  TaskBudget budget(walk, entries.size());
  const auto is_new = [](const Entry& entry) { return !entry.guess(); };
  size_t next = 0;
  if (runs.captures > 1 && (policy == kFirstWalk || std::ranges::any_of(entries, is_new))) {
    const size_t length = budget.fitting(runs.captures);
    for (size_t count = 0; next < entries.size() && !budget.usedUp(); next += count) {
      count = std::min(length, entries.size() - next);
      taker.takeRun(std::span(entries).subspan(next, count), std::span(prefetched).subspan(next, count),
                    budget.concurrency(), [&](size_t bytes) { budget.spend(bytes); });
    }
  } else {
    next = takeOnFibers(budget, entries.size(), [&](size_t i) { return taker.take(entries[i], prefetched[i]); });
  }
  entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(next));
}

// Each may lie on another server, and a task that waits for one would hold back all that lies below the others.
void spawnSubdirectories(Walk& walk, BatchTask& batch, Step& step) {
  std::erase_if(batch.entries, [&](const Entry& entry) {
    if (entry.listed.type != FileType::kDirectory) return false;
    spawnBatch(walk, {batch.directory, {entry}}, step);
    return true;
  });
}

// Its directory could not be opened.
void failBatch(Walk& walk, const BatchTask& batch, Outcome outcome, Step& step) {
  if (isCutReview(batch.directory.policy, outcome)) return;
  const ObjectId id = batch.directory.handle.id;
  if (outcome.code == Outcome::kHidden) {
    hideEntries(id, outcome, step);
    return finishBatch(batch, step);
  }
  if (!outcome.gone()) return leaveBatch(walk, batch, outcome, step);
  noteDisturbed(walk, id, step);
  loseListing(walk, batch.directory, outcome, step);
  const Policy& policy = batch.directory.policy;
  for (const Entry& entry : batch.entries) {
    if (!entry.held || !policy.remove_missing || !policy.replace_names || policy.only_compare) continue;
    removeName(policy, {id, entry.listed.name}, *entry.held, step);
  }
  finishBatch(batch, step);
}

}  // namespace

void finishBatch(const BatchTask& batch, Step& step) {
  if (batch.from != batch.to) step.put(kObjectsTable, listedKey(batch.directory.handle.id, batch.from, batch.to), {});
}

void spawnBatch(Walk& walk, const BatchTask& batch, Step& step) {
  const size_t entries = batch.entries.size();
  step.spawn(makeTask(BackupTask::kBatch, batch, walk.weighEntries(std::min(entries, kBatchConcurrency), entries)));
}

void spawnBatches(Walk& walk, const Node& directory, std::vector<Entry> entries, uint64_t* numbered, Step& step) {
  // Neighbours by id have their records in the same blocks, and neighbours by number their inodes.
  if (directory.policy != kFirstWalk) {
    std::ranges::sort(entries, {}, [](const Entry& entry) { return std::pair(entry.guess(), entry.listed.number); });
  } else if (!walk.source.info().lists_ids) {
    std::ranges::sort(entries, {}, numberOf);
  }
  for (auto first = entries.begin(); first != entries.end();) {
    const auto last = first + std::min<ptrdiff_t>(listedBatchEntries(), entries.end() - first);
    BatchTask batch{directory, {std::move_iterator(first), std::move_iterator(last)}};
    if (numbered) {
      batch.from = *numbered;
      batch.to = ++*numbered;
    }
    spawnBatch(walk, batch, step);
    first = last;
  }
}

size_t takeSome(Walk& walk, size_t count, const std::function<size_t(size_t)>& take) {
  TaskBudget budget(walk, count);
  return takeOnFibers(budget, count, take);
}

void takeEntries(Walk& walk, Directory& directory, BatchTask batch, Step& step) {
  std::vector<Entry>& entries = batch.entries;
  if (entries.empty()) return finishBatch(batch, step);
  // Where a handle holds its path, so does each task for what lies below. The rest is spawned first, and so runs last.
  constexpr size_t kMostSpawnedBytes = 2 * kMiB;
  const size_t most = kMostSpawnedBytes / (batch.directory.handle.hint.size() + 1) + 1;
  if (entries.size() > most) {
    const auto cut = entries.begin() + static_cast<ptrdiff_t>(most);
    spawnBatch(walk,
               {batch.directory, {std::move_iterator(cut), std::move_iterator(entries.end())}, batch.from, batch.to},
               step);
    entries.erase(cut, entries.end());
    batch.to = batch.from;
  }
  if (walk.has_stalled_server && entries.size() > 1) spawnSubdirectories(walk, batch, step);
  if (entries.empty()) return finishBatch(batch, step);
  EntryTaker taker(walk, directory, batch.directory, step);
  takeBatch(walk, directory.runs(), batch, taker);
  taker.finish();
  entries.empty() ? finishBatch(batch, step) : spawnBatch(walk, batch, step);
}

void runBatch(Walk& walk, BatchTask batch, Step& step) {
  std::unique_ptr<Directory> directory;
  const Outcome outcome = openDirectoryById(walk, batch.directory.handle, directory);
  outcome.ok() ? takeEntries(walk, *directory, std::move(batch), step) : failBatch(walk, batch, outcome, step);
}

void runDoubts(Walk& walk, const NamesTask& task, Step& step) {
  if (spawnNameRanges(walk, walk.table(inputOf(kDeferredTable)), BackupTask::kDoubts, task, kDoubtsPerTask, step))
    return;
  const Budget::Lease memory = walk.large_listings.take();
  std::vector<UnfoundEntry> doubts = deferredDoubts(walk, task);
  std::unique_ptr<Directory> directory;
  const Outcome outcome = openDirectoryById(walk, task.directory.handle, directory);
  if (outcome.ok()) return EntryTaker(walk, *directory, task.directory, step).settle(std::move(doubts));
  BatchTask batch{task.directory};
  for (UnfoundEntry& doubt : doubts) batch.entries.push_back(std::move(doubt.entry));
  failBatch(walk, batch, outcome, step);
}

void salvageDoubts(Walk& walk, const NamesTask& task, Step& step) {
  for (const UnfoundEntry& doubt : deferredDoubts(walk, task))
    failEntry(walk, task.directory, doubt.entry, kKilledWalker, step);
}

void salvageBatch(Walk& walk, BatchTask batch, Step& step) {
  std::vector<Entry>& entries = batch.entries;
  if (entries.size() <= 1) {
    for (const Entry& entry : entries) failEntry(walk, batch.directory, entry, kKilledWalker, step);
    return finishBatch(batch, step);
  }
  const auto middle = entries.begin() + std::ssize(entries) / 2;
  spawnBatch(walk, {batch.directory, {middle, entries.end()}}, step);
  entries.erase(middle, entries.end());
  spawnBatch(walk, batch, step);
}

}  // namespace sheaf
