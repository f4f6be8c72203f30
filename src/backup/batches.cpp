// The entries of a directory, some hundreds at a time.

#include <algorithm>

#include "backup/catchup/catch_up.h"
#include "backup/entry_visit.h"

namespace sheaf {
namespace {

// What one task may expect its entries to cost. It stops at twice its expectation, plus the slack.
constexpr size_t kTaskBytes = 2 * kMiB;
constexpr size_t kTaskSlack = 128 * kKiB;

// Sorts the entries by id, and fetches their records with a few cursors, as far as memory allows.
void joinRecords(Walk& walk, std::vector<Entry>& entries, std::vector<std::optional<Bytes>>& stored) {
  constexpr size_t kEntriesPerCursor = 64;
  std::ranges::sort(entries, {}, &Entry::guess);
  size_t bytes = 0;
  const size_t cursors = (entries.size() - 1) / kEntriesPerCursor + 1;
  parallelFor(cursors, cursors, [&](size_t cursor) {
    size_t i = cursor * kEntriesPerCursor;
    const size_t end = std::min(i + kEntriesPerCursor, entries.size());
    while (i < end && !entries[i].guess()) ++i;
    if (i == end) return;
    Cursor rows =
        walk.catalog.objects.scan({recordKey(entries[i].guess()), recordKey(entries[end - 1].guess()) + '\0'});
    for (; i < end && bytes < kTaskSlack; ++i) {
      const Bytes key = recordKey(entries[i].guess());
      rows.seek(key);
      bytes += stored[i].emplace(rows.row() && rows.row()->key == key ? rows.row()->value : ByteView()).size();
    }
  });
}

}  // namespace

void finishBatch(const BatchTask& batch, Step& step) {
  if (batch.from != batch.to) step.put(kObjectsTable, listedKey(batch.directory.handle.id, batch.from, batch.to), {});
}

void removeName(const Place& place, const NameRow& held, Step& step) {
  eraseName(step, place, held);
  if (!held.excluded) dropIfNameless(step, held.id);
}

void failEntry(Walk& walk, const Node& parent, const Entry& entry, Outcome outcome, Step& step) {
  const std::optional<NameRow>& held = entry.held;
  if (!held || held->excluded) {
    const Place place{parent.handle.id, entry.listed.name};
    putNote(step, {.reason = Note::kLookupFailed, .place = place, .error = outcome.error});
    if (walk.state.logged) carryPlace(step, place);
  } else if (parent.way == Way::kRelist) {
    return;
  } else if (held->type == FileType::kDirectory) {
    putUnlisted(step, held->id, outcome.error);
  } else {
    skipObject(walk, {{{held->id}, parent.way}, held->type}, outcome, {}, step);
  }
}

void spawnBatch(Walk& walk, const BatchTask& batch, Step& step) {
  step.spawn(makeTask(BackupTask::kBatch, batch, walk.weighRequests(std::min(batch.entries.size(), kBatchLanes))));
}

void spawnBatches(Walk& walk, const Node& directory, std::vector<Entry> entries, uint64_t* numbered, Step& step) {
  // Neighbours by id have their records in the same blocks.
  if (directory.way != Way::kFresh) std::ranges::sort(entries, {}, &Entry::guess);
  for (auto first = entries.begin(); first != entries.end();) {
    const auto last = first + std::min<ptrdiff_t>(kBatchEntries, entries.end() - first);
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
  const size_t estimate = walk.entry_bytes;
  const size_t expected = std::min(count * estimate, kTaskBytes);
  const size_t lanes = std::clamp<size_t>(expected / estimate, 1, walk.weighRequests(kBatchLanes));
  const Budget::Lease memory = walk.entry_memory.take(expected);
  const Budget::Lease requests = walk.requests.take(lanes);
  size_t next = 0;
  size_t bytes = 0;
  parallelFor(lanes, lanes, [&](size_t) {
    while (next < count && bytes < 2 * expected + kTaskSlack) {
      const size_t cost = take(next++);
      bytes += cost;
      walk.noteEntryCost(cost);
    }
  });
  return next;
}

void takeEntries(Walk& walk, Directory& directory, BatchTask batch, Step& step) {
  std::vector<Entry>& entries = batch.entries;
  if (entries.empty()) return finishBatch(batch, step);
  std::vector<std::optional<Bytes>> stored(entries.size());
  if (isRescan(batch.directory.way) || batch.directory.way == Way::kUnknown) joinRecords(walk, entries, stored);
  const size_t next = takeSome(walk, entries.size(), [&](size_t i) {
    return EntryVisit(walk, directory, batch.directory, entries[i], stored[i], step).run();
  });
  if (next == entries.size()) return finishBatch(batch, step);
  entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(next));
  spawnBatch(walk, batch, step);
}

void runBatch(Walk& walk, BatchTask batch, Step& step) {
  std::unique_ptr<Directory> directory;
  const Outcome outcome = walk.source.openDirectory(batch.directory.handle, directory);
  if (outcome.ok()) return takeEntries(walk, *directory, std::move(batch), step);
  const ObjectId id = batch.directory.handle.id;
  if (outcome.code != Outcome::kGone) return putUnlisted(step, id, outcome.error);
  slipAway(walk, batch.directory, step);
  for (const Entry& entry : batch.entries) {
    if (entry.held && isRescan(batch.directory.way)) removeName({id, entry.listed.name}, *entry.held, step);
  }
  finishBatch(batch, step);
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
