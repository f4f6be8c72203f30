#include "monitor/pending.h"

#include <algorithm>

#include "backup/run/handover.h"
#include "browse/snapshot_reader.h"
#include "engine/history.h"
#include "format/lack.h"

namespace sheaf {
namespace {

constexpr uint64_t kMostNotesLookedUp = 10'000;
constexpr size_t kLookupsAtOnce = 64;
constexpr size_t kSharesShown = 5;
// For ranking: an entry is as much work as so many bytes.
constexpr double kBytesPerEntry = 64 * kKiB;

struct Item {
  Bytes directory;  // itself, or the one that holds it
  std::optional<uint32_t> owner;
  PendingShare share;
};

double workOf(const PendingShare& share) {
  return static_cast<double>(share.bytes) + static_cast<double>(share.entries) * kBytesPerEntry;
}

uint64_t saturated(double amount) { return static_cast<uint64_t>(std::min(amount, 0x1p63)); }

void add(std::map<Bytes, PendingShare>& shares, const Bytes& name, const PendingShare& more) {
  PendingShare& share = shares.try_emplace(name, PendingShare{.name = name, .since = more.since}).first->second;
  share.entries += more.entries;
  share.unlisted += more.unlisted;
  share.bytes = saturated(static_cast<double>(share.bytes) + static_cast<double>(more.bytes));
  share.since = std::min(share.since, more.since);
}

std::vector<PendingShare> largestOf(const std::map<Bytes, PendingShare>& shares) {
  std::vector<PendingShare> ranked;
  ranked.reserve(shares.size());
  for (const auto& [name, share] : shares) ranked.push_back(share);
  std::ranges::sort(ranked, std::greater(), workOf);
  ranked.resize(std::min(ranked.size(), kSharesShown));
  return ranked;
}

std::vector<Note> everyNthPending(SnapshotReader& snapshot, uint64_t stride) {
  std::vector<Note> notes;
  uint64_t seen = 0;
  for (Cursor cursor = snapshot.notes().scan({}); cursor.row() != nullptr; cursor.next()) {
    auto note = decode<Note>(cursor.row()->value);
    if (lackOf(note).isPending() && seen++ % stride == 0) notes.push_back(std::move(note));
  }
  return notes;
}

// It stands for `stride` notes.
Item lookUp(SnapshotReader& snapshot, TableReader& ages, const Note& note, uint64_t stride) {
  const std::optional<ObjectRecord> record = note.id ? snapshot.record(note.id) : std::nullopt;
  const std::optional<Bytes> age = note.id ? ages.get(idKey(note.id)) : std::nullopt;
  Item item{.share = {.entries = stride,
                      .since = age ? Time{decode<Pending>(*age).since} : snapshot.snapshot().info.started}};
  item.directory = note.place.parent ? snapshot.pathOf(note.place) : snapshot.pathOf(note.id);
  if (record) item.owner = record->attributes.uid;
  if (record && record->attributes.type == FileType::kDirectory) {
    item.share.unlisted = stride;
    return item;
  }
  if (record) item.share.bytes = saturated(static_cast<double>(record->attributes.size) * static_cast<double>(stride));
  const size_t slash = item.directory.rfind('/');
  item.directory.resize(slash == Bytes::npos ? 0 : slash);
  return item;
}

// Goes down from the root for as long as one subdirectory holds over half of all the work.
Bytes mainDirectory(const std::vector<Item>& items) {
  double total = 0;
  for (const Item& item : items) total += workOf(item.share);
  for (Bytes path;;) {
    std::map<Bytes, PendingShare> below;
    for (const auto& [directory, owner, share] : items) {
      if (directory == path || !pathWithin(directory, path)) continue;
      add(below, directory.substr(0, directory.find('/', path.size() + 1)), share);
    }
    const std::vector<PendingShare> largest = largestOf(below);
    if (largest.empty() || workOf(largest.front()) <= total / 2) return path;
    path = largest.front().name;
  }
}

std::optional<uint64_t> nightsLeft(Repository& repository, const SnapshotInfo& info) {
  PendingShare night;
  for (const WorkPeriod& period : loadHistory(repository.store(), repository.sealer(), info.id).periods) {
    if (period.samples.empty()) continue;
    night.entries += period.samples.back().files;
    night.bytes += period.samples.back().bytes;
  }
  // Either the requests or the bytes have limited that night, and nothing tells which.
  std::optional<uint64_t> least;
  for (const auto& [left, done] : {std::pair(info.pending, night.entries), {info.pending_bytes, night.bytes}}) {
    if (left > 0 && done > 0) least = std::min(least.value_or(UINT64_MAX), (left - 1) / done + 1);
  }
  return least;
}

}  // namespace

PendingWork describePendingWork(Repository& repository, const SnapshotInfo& info) {
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, repository.load(info));
  TableReader ages(cache, readHandover(snapshot.snapshot()).tables.pending);
  const uint64_t stride = info.pending / kMostNotesLookedUp + 1;
  const std::vector<Note> notes = everyNthPending(snapshot, stride);
  std::vector<Item> items(notes.size());
  parallelFor(notes.size(), kLookupsAtOnce, [&](size_t i) { items[i] = lookUp(snapshot, ages, notes[i], stride); });

  std::map<Bytes, PendingShare> directories;
  std::map<Bytes, PendingShare> owners;
  for (const auto& [directory, owner, share] : items) {
    add(directories, '/' + directory.substr(0, directory.find('/')), share);
    add(owners, owner ? std::to_string(*owner) : "unknown", share);
  }
  return {largestOf(directories), largestOf(owners), mainDirectory(items), nightsLeft(repository, info), stride > 1};
}

}  // namespace sheaf
