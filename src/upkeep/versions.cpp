#include "upkeep/versions.h"

#include <algorithm>

#include "base/fiber.h"
#include "base/retry.h"
#include "engine/partition.h"
#include "format/lost.h"
#include "table/lists.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr size_t kWordBits = 64;
constexpr size_t kFanOut = 64;
constexpr size_t kSharesOpenedAtOnce = 16;
// What one task opens, in lengths of a list.
constexpr size_t kMostOpenedLists = 32;

Table allSegments(const VersionRange& versions) {
  Table all;
  for (const VersionRange::Share& share : versions.shares)
    all.insert(all.end(), share.segments.begin(), share.segments.end());
  return all;
}

VersionRange narrowed(const VersionRange& versions, const KeyRange& range) {
  VersionRange part{{}, range, versions.piece};
  for (const VersionRange::Share& share : versions.shares) {
    Table segments = overlapping(share.segments, range);
    if (!segments.empty()) part.shares.push_back({share.snapshots, std::move(segments)});
  }
  return part;
}

// They are few, or no cut would make them fewer.
bool isWorthOpening(SegmentCache& cache, const Table& entries, const VersionRange& versions) {
  if (segmentCount(entries) <= kMostOpenedLists * tableShape().list_length) return true;
  return versions.piece > 0 &&
         TableReader(cache, entries).divideWork(versions.range, versions.piece * kFanOut, 2).size() == 1;
}

// Lists that differ may name the same segments, which are then read once.
void openLists(SegmentCache::State& cache, VersionRange& versions) {
  SharedSegments shared;
  parallelFor(versions.shares.size(), kSharesOpenedAtOnce, [&](size_t i) {
    const SnapshotSet snapshots(versions.shares[i].snapshots);
    forEachSegment(cache.store, cache.sealer, versions.shares[i].segments, [&](const Segment& segment) {
      if (versions.range.overlaps(segment)) shared.holdersOf(segment).add(snapshots);
    });
  });
  versions.shares = shared.shares();
}

// Into ranges in which few enough segments begin to be opened together. It reads nothing.
std::vector<KeyRange> cutByEntries(const VersionRange& versions) {
  Table entries = allSegments(versions);
  std::erase_if(entries, [&](const Segment& entry) { return !versions.range.contains(entry.first_key); });
  std::ranges::sort(entries, {}, &Segment::first_key);
  std::vector<KeyRange> parts{versions.range};
  uint64_t segments = 0;
  for (const Segment& entry : entries) {
    if (segments >= kMostOpenedLists * tableShape().list_length && entry.first_key > parts.back().from) {
      parts.back().to = entry.first_key;
      parts.push_back({entry.first_key, versions.range.to});
      segments = 0;
    }
    segments += std::max<uint64_t>(entry.listed, 1);
  }
  return parts;
}

constexpr auto kComesLater = [](const VersionCursor::Share& a, const VersionCursor::Share& b) {
  const Row& first = *a.cursor->row();
  const Row& second = *b.cursor->row();
  const int order = first.key.compare(second.key);
  return order != 0 ? order > 0 : beats(second, first);
};

}  // namespace

void SnapshotSet::add(size_t place) {
  words_.resize(std::max(words_.size(), place / kWordBits + 1));
  words_[place / kWordBits] |= uint64_t{1} << place % kWordBits;
}

void SnapshotSet::add(const SnapshotSet& more) {
  words_.resize(std::max(words_.size(), more.words_.size()));
  for (size_t i = 0; i < more.words_.size(); ++i) words_[i] |= more.words_[i];
}

void SnapshotSet::remove(const SnapshotSet& less) {
  for (size_t i = 0; i < std::min(words_.size(), less.words_.size()); ++i) words_[i] &= ~less.words_[i];
  trim();
}

void SnapshotSet::keep(const SnapshotSet& only) {
  words_.resize(std::min(words_.size(), only.words_.size()));
  for (size_t i = 0; i < words_.size(); ++i) words_[i] &= only.words_[i];
  trim();
}

void SnapshotSet::trim() {
  while (!words_.empty() && words_.back() == 0) words_.pop_back();
}

bool SnapshotSet::has(size_t place) const {
  return place / kWordBits < words_.size() && (words_[place / kWordBits] >> place % kWordBits & 1) != 0;
}

bool SnapshotSet::meets(const SnapshotSet& other) const {
  for (size_t i = 0; i < std::min(words_.size(), other.words_.size()); ++i) {
    if ((words_[i] & other.words_[i]) != 0) return true;
  }
  return false;
}

bool SnapshotSet::holds(const SnapshotSet& other) const {
  for (size_t i = 0; i < other.words_.size(); ++i) {
    if ((other.words_[i] & ~(i < words_.size() ? words_[i] : 0)) != 0) return false;
  }
  return true;
}

bool SnapshotSet::empty() const {
  return std::ranges::all_of(words_, [](uint64_t word) { return word == 0; });
}

std::vector<size_t> SnapshotSet::places() const {
  std::vector<size_t> places;
  for (size_t place = 0; place < words_.size() * kWordBits; ++place) {
    if (has(place)) places.push_back(place);
  }
  return places;
}

SnapshotSet& SharedSegments::holdersOf(const Segment& segment) {
  const Bytes identity = encode(segment.newer_than) + segment.object + '\0' + segment.inlined;
  return held_.try_emplace(identity, Held{segment}).first->second.snapshots;
}

std::vector<VersionRange::Share> SharedSegments::shares() const {
  std::map<std::vector<uint64_t>, Table> by_holders;
  for (const auto& [identity, held] : held_) by_holders[held.snapshots.words()].push_back(held.segment);
  std::vector<VersionRange::Share> shares;
  shares.reserve(by_holders.size());
  for (auto& [snapshots, table] : by_holders) shares.push_back({snapshots, std::move(table)});
  return shares;
}

void VersionPlanner::add(size_t place, const Snapshot& snapshot, TableId table) {
  for (const Segment& segment : tableOf(snapshot.tables, table))
    tables_[{snapshot.info.source, table}].holdersOf(segment).add(place);
}

void VersionPlanner::add(size_t place, const Snapshot& snapshot) {
  for (const TableId table : {kObjectsTable, kLostObjectsTable}) add(place, snapshot, table);
}

std::vector<VersionRange> VersionPlanner::finish() const {
  std::vector<VersionRange> ranges;
  ranges.reserve(tables_.size());
  for (const auto& [table, segments] : tables_) ranges.push_back({segments.shares()});
  return ranges;
}

void visitSharedObjects(SegmentCache& cache, const Task& task, Step& step,
                        const std::function<void(const Segment&, const SnapshotSet&)>& visit) {
  const auto versions = decode<VersionRange>(task.state);
  const std::vector<KeyRange> parts = cutByEntries(versions);
  if (parts.size() > 1) {
    for (const KeyRange& part : parts) step.spawn(makeTask(task.kind, narrowed(versions, part), task.weight));
    return;
  }
  SharedSegments shared;
  parallelFor(versions.shares.size(), kSharesOpenedAtOnce, [&](size_t i) {
    const SnapshotSet snapshots(versions.shares[i].snapshots);
    const auto add = [&](const Segment& each) {
      if (!each.object.empty() && versions.range.contains(each.first_key)) shared.holdersOf(each).add(snapshots);
    };
    for (const Segment& entry : versions.shares[i].segments) {
      add(entry);
      if (!entry.isList()) continue;
      tolerate(Fault::kDamaged,
               [&] { std::ranges::for_each(readList(cache.state().store, cache.state().sealer, entry), add); });
    }
  });
  for (const VersionRange::Share& share : shared.shares()) {
    for (const Segment& segment : share.segments) visit(segment, SnapshotSet(share.snapshots));
  }
}

VersionCursor::VersionCursor(std::vector<Share> shares, Deletions deletions)
    : heap_(std::move(shares)), deletions_(deletions) {
  std::erase_if(heap_, [](const Share& share) { return share.cursor->row() == nullptr; });
  std::ranges::make_heap(heap_, kComesLater);
  settle();
}

template <typename Move>
void VersionCursor::moveFirst(const Move& move) {
  std::ranges::pop_heap(heap_, kComesLater);
  move(*heap_.back().cursor);
  if (heap_.back().cursor->row() == nullptr) return heap_.pop_back();
  std::ranges::push_heap(heap_, kComesLater);
}

// A row wins in those of its snapshots that no better one has taken.
void VersionCursor::settle() {
  for (; row() != nullptr; moveFirst(std::mem_fn(&Cursor::next))) {
    if (row()->key != key_) {
      key_ = row()->key;
      taken_.clear();
    }
    won_ = holders();
    won_.remove(taken_);
    taken_.add(holders());
    if (!won_.empty() && (!row()->deleted || deletions_ == Deletions::kShow)) return;
  }
}

void VersionCursor::next() {
  moveFirst(std::mem_fn(&Cursor::next));
  settle();
}

void VersionCursor::seek(ByteView key) {
  if (row() == nullptr || row()->key >= key) return;
  while (row() != nullptr && row()->key < key) moveFirst([&](Cursor& cursor) { cursor.seek(key); });
  settle();
}

VersionReader::VersionReader(SegmentCache& cache, const std::vector<VersionRange::Share>& shares) {
  for (const VersionRange::Share& share : shares)
    shares_.emplace_back(SnapshotSet(share.snapshots), std::make_unique<TableReader>(cache, share.segments));
}

VersionCursor VersionReader::scan(const KeyRange& range, Deletions deletions, bool whole) {
  std::vector<VersionCursor::Share> opened(shares_.size());
  parallelFor(opened.size(), kSharesOpenedAtOnce, [&](size_t i) {
    TableReader& reader = *shares_[i].second;
    opened[i] = {&shares_[i].first,
                 whole ? reader.scanWhole(range, Deletions::kShow) : reader.scan(range, Deletions::kShow)};
  });
  return {std::move(opened), deletions};
}

void readVersionPiece(SegmentCache& cache, const Task& task, size_t group_bytes, Deletions deletions, Step& step,
                      const std::function<void(VersionCursor&)>& read) {
  auto versions = decode<VersionRange>(task.state);
  if (const Table all = allSegments(versions); hasList(all) && isWorthOpening(cache, all, versions))
    openLists(cache.state(), versions);
  if (versions.piece == 0) versions.piece = pieceWork(cache, allSegments(versions));
  const Partitioning how{task.kind,
                         versions.piece,
                         group_bytes,
                         task.weight,
                         kFanOut,
                         Partitioning::kMergeWork,
                         [&](const KeyRange& part) { return encode(narrowed(versions, part)); }};
  TableReader all(cache, allSegments(versions));
  if (spawnPartitions(all, versions.range, how, step)) return;
  // One group may be too large to hold.
  const bool fits = group_bytes == 0 || all.divideWork(versions.range, 2 * versions.piece, 2).size() == 1;
  const Budget::Lease room = cache.holdPiece(allSegments(versions), versions.piece);
  VersionReader reader(cache, versions.shares);
  VersionCursor rows = reader.scan(versions.range, deletions, fits);
  read(rows);
}

void scanVersionRows(SegmentCache& cache, const Task& task, size_t group_bytes, Step& step, const RowVisitor& visit) {
  readVersionPiece(cache, task, group_bytes, Deletions::kHide, step, [&](VersionCursor& rows) {
    for (; rows.row() != nullptr; rows.next()) visit(*rows.row(), rows.won());
  });
}

Chunk pieceOf(const Row& row) {
  const ObjectPart part = parseObjectKey(row.key).part;
  if (part != ObjectPart::kRecord) return part == ObjectPart::kChunk ? decode<Chunk>(row.value) : Chunk{};
  ObjectRecord record = decodeRecord(row.value);
  return {record.attributes.size, record.content, std::move(record.spans), std::move(record.digest)};
}

void scanVersions(SegmentCache& cache, const Task& task, Step& step, const VersionVisitor& visit) {
  scanVersionRows(cache, task, 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    if (const Chunk piece = pieceOf(row); piece.content.size > 0) visit(row.key, piece, snapshots);
  });
}

}  // namespace sheaf
