#include "browse/snapshot_diff.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "base/retry.h"
#include "browse/file_reader.h"
#include "browse/tree_walk.h"

namespace sheaf {
namespace {

// Pieces at equal offsets with equal digests need not be read.
bool sameBytes(ContentReader& contents, const SavedObject& before, const SavedObject& after) {
  const uint64_t size = before.record.attributes.size;
  for (uint64_t offset = 0; offset < size; offset += kChunkBytes) {
    const std::optional<FilePiece> a = nextPiece(before.snapshot, before.id, before.record, offset);
    const std::optional<FilePiece> b = nextPiece(after.snapshot, after.id, after.record, offset);
    if (!a && !b) break;
    offset = std::max(offset, std::min(a ? a->offset : size, b ? b->offset : size));
    if (a && b && a->offset == offset && b->offset == offset && a->chunk.size >= std::min(kChunkBytes, size - offset)) {
      if (a->chunk == b->chunk || (!a->chunk.digest.empty() && a->chunk.digest == b->chunk.digest)) continue;
    }
    if (readRange(before.snapshot, contents, before.id, before.record, {offset, kChunkBytes}) !=
        readRange(after.snapshot, contents, after.id, after.record, {offset, kChunkBytes})) {
      return false;
    }
  }
  return true;
}

std::optional<ObjectRecord> shownRecord(SnapshotReader& snapshot, ObjectId id) {
  std::optional<ObjectRecord> record = snapshot.record(id);
  if (record && record->data == ObjectRecord::kMissing) return std::nullopt;
  return record;
}

// One of the two snapshots, at one id after another.
struct Side {
  Side(SnapshotReader& snapshot, const KeyRange& range) : snapshot(snapshot), cursor(snapshot.objects().scan(range)) {}

  void moveTo(ObjectId id) {
    record.reset();
    places.clear();
    if (const std::optional<ByteView> value = seekEncodedRecord(cursor, id)) record = decodeRecord(*value);
    if (record && record->data == ObjectRecord::kMissing) record.reset();
    if (!record) return;
    for (cursor.next(); cursor.row() != nullptr; cursor.next()) {
      const ObjectKey key = parseObjectKey(cursor.row()->key);
      if (key.id != id || key.part != ObjectPart::kBacklink) break;
      places.push_back({key.parent, Bytes(key.name)});
    }
  }

  std::vector<Place> placesNotIn(const Side& other) const {
    std::vector<Place> own;
    std::ranges::set_difference(places, other.places, std::back_inserter(own));
    return own;
  }

  SnapshotReader& snapshot;
  Cursor cursor;
  std::optional<ObjectRecord> record;
  std::vector<Place> places;  // as many as a filesystem allows links
};

// Programs save a file by putting a new one in its place, which is a modification. `side` is at an
// object that `other` lacks: this is the file that only `other` has under the same name, if any.
std::optional<SnapshotEntry> counterpart(const Side& side, const Place& place, const Side& other) {
  const FileType type = side.record->attributes.type;
  if (other.record || type == FileType::kDirectory) return std::nullopt;
  const std::optional<NameRow> row = other.snapshot.lookUp(place.parent, place.name);
  if (!row || row->type != type || shownRecord(side.snapshot, row->id)) return std::nullopt;
  std::optional<ObjectRecord> record = shownRecord(other.snapshot, row->id);
  if (!record) return std::nullopt;
  return SnapshotEntry{place, row->id, std::move(*record)};
}

void diffObject(ObjectId id, const Side& before, const Side& after, ContentReader& contents,
                const std::function<void(const Difference&)>& report) {
  const auto report_at = [&](std::optional<Difference> difference, Bytes path) {
    if (!difference) return;
    difference->path = std::move(path);
    report(*difference);
  };
  const std::vector<Place> lost = before.placesNotIn(after);
  const std::vector<Place> gained = after.placesNotIn(before);
  const size_t moves = std::min(lost.size(), gained.size());
  for (size_t i = 0; i < moves; ++i) {
    report({Difference::kMoved, after.record->attributes.type, after.snapshot.pathOf(gained[i]),
            before.snapshot.pathOf(lost[i])});
  }
  for (size_t i = moves; i < lost.size(); ++i) {
    if (counterpart(before, lost[i], after)) continue;
    report({Difference::kRemoved, before.record->attributes.type, before.snapshot.pathOf(lost[i])});
  }
  for (size_t i = moves; i < gained.size(); ++i) {
    const std::optional<SnapshotEntry> old = counterpart(after, gained[i], before);
    report_at(old ? compareSaved(contents, {before.snapshot, old->id, old->record}, {after.snapshot, id, *after.record})
                  : Difference{Difference::kAdded, after.record->attributes.type},
              after.snapshot.pathOf(gained[i]));
  }
  if (!before.record || !after.record) return;
  const std::optional<Difference> change =
      compareSaved(contents, {before.snapshot, id, *before.record}, {after.snapshot, id, *after.record});
  if (!change) return;
  if (id == after.snapshot.root()) report_at(change, {});
  for (const Place& place : after.places) {
    const bool added = std::binary_search(gained.begin() + static_cast<ptrdiff_t>(moves), gained.end(), place);
    if (!added) report_at(change, after.snapshot.pathOf(place));
  }
}

void forEachCandidate(SnapshotReader& before, SnapshotReader& after, TableReader& unshared, const KeyRange& range,
                      const std::function<void(ObjectId, const Side& was, const Side& is)>& visit) {
  Side old_side(before, range);
  Side new_side(after, range);
  Cursor candidates = unshared.scan(range, Deletions::kShow);
  while (candidates.row() != nullptr) {
    const ObjectId id = keyId(candidates.row()->key);
    old_side.moveTo(id);
    new_side.moveTo(id);
    visit(id, old_side, new_side);
    candidates.seek(idKey(id) + '\xff');
  }
}

}  // namespace

std::optional<Difference> compareSaved(ContentReader& contents, const SavedObject& before, const SavedObject& after) {
  const Attributes& attributes = after.record.attributes;
  const Likeness likeness = compareUnread(before.record, attributes, after.record.version, before.id == after.id);
  // A version vouches only for what the status shows, and a full backup may have read other bytes under the same one.
  const bool stored_again =
      before.record.content != after.record.content || before.record.attempt != after.record.attempt;
  const bool in_doubt = likeness == Likeness::kUnknown || (likeness == Likeness::kSame && stored_again);
  bool same = likeness == Likeness::kSame;
  const auto read = [&] { same = sameBytes(contents, before, after); };
  if (in_doubt && !tolerate(Fault::kDamaged, read))
    return Difference{.kind = Difference::kUnreadable, .type = attributes.type, .detail = {"a saved copy is damaged"}};
  return compareVersions(before.record.attributes, attributes, same);
}

Table unsharedObjects(const Snapshot& before, const Snapshot& after) {
  Table unshared;
  for (const auto& [own, other] : {std::pair(&before, &after), std::pair(&after, &before)}) {
    std::set<std::pair<ByteView, ByteView>> shared;
    for (const Segment& segment : other->tables.at(kObjectsTable)) shared.emplace(segment.object, segment.inlined);
    for (const Segment& segment : own->tables.at(kObjectsTable)) {
      if (!shared.contains({segment.object, segment.inlined})) unshared.push_back(segment);
    }
  }
  return unshared;
}

void diffSnapshots(SnapshotReader& before, SnapshotReader& after, ContentReader& contents, TableReader& unshared,
                   const KeyRange& range, const std::function<void(const Difference&)>& report) {
  forEachCandidate(before, after, unshared, range,
                   [&](ObjectId id, const Side& was, const Side& is) { diffObject(id, was, is, contents, report); });
}

void scanLostEntries(const Origin& origin, SegmentCache& divider, const Snapshot& before, const Snapshot& after,
                     const Bytes& path,
                     const std::function<std::unique_ptr<EntryVisitor>(SegmentCache&)>& make_visitor) {
  constexpr uint64_t kLeastRangeRows = 16384;
  constexpr ThreadCaches kCaches{12 * kMiB, kChunkBytes};
  const Table unshared = unsharedObjects(before, after);
  TableReader divided(divider, unshared);
  RangeQueue ranges(divided, kLeastRangeRows);
  std::mutex finishing;
  ranges.drain(origin, kCaches, [&](SegmentCache& cache, ContentReader& /*contents*/) {
    SnapshotReader older(cache, before);
    SnapshotReader newer(cache, after);
    TableReader candidates(cache, unshared);
    const std::unique_ptr<EntryVisitor> visitor = make_visitor(cache);
    while (const KeyRange* range = ranges.take()) {
      forEachCandidate(older, newer, candidates, *range, [&](ObjectId id, const Side& was, const Side& is) {
        for (const Place& place : was.placesNotIn(is)) {
          const SnapshotEntry entry{place, id, *was.record};
          if (!visitor->wants(entry)) continue;
          const Bytes directory = older.pathOf(place.parent);
          if (pathWithin(joinPath(directory, place.name), path)) visitor->visit(directory, entry, /*first=*/true);
        }
      });
    }
    const std::scoped_lock lock(finishing);
    visitor->finish();
  });
}

void walkCarriedEntries(SnapshotReader& before, SnapshotReader& after, ObjectId directory, const Bytes& path,
                        const std::function<void(const Bytes& path, const SnapshotEntry&)>& visit) {
  std::optional<Bytes> lost;  // the last entry that has left its own place
  walkTree(before, directory, path, {}, [&](const Bytes& below, const SnapshotEntry& entry) {
    if (lost && pathWithin(below, *lost)) return true;
    const std::optional<NameRow> row = after.lookUp(entry.place.parent, entry.place.name);
    if (row && row->id == entry.id && shownRecord(after, entry.id)) {
      visit(below, entry);
    } else {
      lost = below;
    }
    return true;
  });
}

}  // namespace sheaf
