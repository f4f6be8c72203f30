#include "backup/outlines.h"

#include <algorithm>

#include "engine/partition.h"

namespace sheaf {
namespace {

constexpr size_t kMostPlaces = 16;

void describe(Outline& outline, const ObjectRecord& record) {
  outline.type = record.attributes.type;
  outline.links = record.attributes.links;
  outline.old = record.old;
  outline.missing = record.data == ObjectRecord::kMissing;
}

Table writtenSinceOutlines(const Tables& tables) {
  uint64_t first = UINT64_MAX;
  for (const Segment& segment : tableOf(tables, kOutlinesTable)) first = std::min(first, segment.min_stamp);
  return newerThan(tableOf(tables, kObjectsTable), first - 1);
}

}  // namespace

Outline readOutline(Cursor& objects, const ObjectRecord& record) {
  Outline outline;
  describe(outline, record);
  const ObjectId id = keyId(objects.row()->key);
  for (objects.next(); objects.row() != nullptr && keyId(objects.row()->key) == id; objects.next()) {
    const ObjectKey key = parseObjectKey(objects.row()->key);
    outline.bare = key.part == ObjectPart::kBacklink;
    if (!outline.bare) break;
    outline.places.push_back({key.parent, Bytes(key.name)});
  }
  return outline;
}

void noteOutline(Step& step, ObjectId id, const Outline& outline) {
  if (outline.places.size() <= kMostPlaces) step.put(kOutlinesTable, idKey(id), encode(outline));
}

Outlines::Outlines(SegmentCache& cache, const Tables& tables)
    : noted_(cache, tableOf(tables, kOutlinesTable)), recent_(cache, writtenSinceOutlines(tables)) {}

Outlines::Scan::Scan(Outlines& outlines, KeyRange range)
    : outlines_(outlines), range_(std::move(range)), noted_(outlines.noted_.scan(range_)) {}

std::optional<Outline> Outlines::Scan::seek(ObjectId id) {
  const Bytes prefix = idKey(id);
  noted_.seek(prefix);
  if (noted_.row() == nullptr || noted_.row()->key != prefix) return std::nullopt;
  auto outline = decode<Outline>(noted_.row()->value);
  if (!recent_) recent_ = outlines_.recent_.scan({prefix, range_.to}, Deletions::kShow);
  for (recent_->seek(prefix); recent_->row() != nullptr && recent_->row()->key.starts_with(prefix); recent_->next()) {
    const Row& row = *recent_->row();
    // A stage does not see its own rows.
    if (row.stamp < noted_.row()->stamp) continue;
    const ObjectKey key = parseObjectKey(row.key);
    if (key.part == ObjectPart::kRecord) {
      if (row.deleted) return std::nullopt;
      describe(outline, decodeRecord(row.value));
    } else if (key.part == ObjectPart::kBacklink) {
      Place place{key.parent, Bytes(key.name)};
      std::erase(outline.places, place);
      if (!row.deleted) outline.places.push_back(std::move(place));
    } else {
      outline.bare = false;
      break;
    }
    if (outline.places.size() > kMostPlaces) return std::nullopt;
  }
  return outline;
}

}  // namespace sheaf
