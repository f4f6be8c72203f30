#include "backup/run/summaries.h"

#include <algorithm>

#include "engine/partition.h"

namespace sheaf {
namespace {

constexpr size_t kMostPlaces = 16;

void describe(ObjectSummary& summary, const ObjectRecord& record) {
  summary.type = record.attributes.type;
  summary.links = record.attributes.links;
  summary.old = record.old;
  summary.missing = record.data == ObjectRecord::kMissing;
}

Table writtenSinceSummaries(const Tables& tables) {
  uint64_t first = UINT64_MAX;
  for (const Segment& segment : tableOf(tables, kSummaryTable)) first = std::min(first, segment.min_stamp);
  return newerThan(tableOf(tables, kObjectsTable), first - 1);
}

}  // namespace

ObjectSummary readSummary(Cursor& objects, const ObjectRecord& record, const std::function<void(const Row&)>& passed) {
  ObjectSummary summary;
  describe(summary, record);
  const ObjectId id = keyId(objects.row()->key);
  for (objects.next(); objects.row() != nullptr && keyId(objects.row()->key) == id; objects.next()) {
    const ObjectKey key = parseObjectKey(objects.row()->key);
    summary.bare = key.part == ObjectPart::kBacklink;
    if (!summary.bare) break;
    if (passed) passed(*objects.row());
    summary.places.push_back({key.parent, Bytes(key.name)});
  }
  return summary;
}

void noteSummary(Step& step, ObjectId id, const ObjectSummary& summary) {
  if (summary.places.size() <= kMostPlaces) step.put(kSummaryTable, idKey(id), encode(summary));
}

Summaries::Summaries(SegmentCache& cache, const Tables& tables)
    : noted_(cache, tableOf(tables, kSummaryTable)), recent_(cache, writtenSinceSummaries(tables)) {}

Summaries::Scan::Scan(Summaries& summaries, KeyRange range)
    : summaries_(summaries), range_(std::move(range)), noted_(summaries.noted_.scan(range_)) {}

std::optional<ObjectSummary> Summaries::Scan::seek(ObjectId id) {
  const Bytes prefix = idKey(id);
  noted_.seek(prefix);
  if (noted_.row() == nullptr || noted_.row()->key != prefix) return std::nullopt;
  auto summary = decode<ObjectSummary>(noted_.row()->value);
  if (!recent_) recent_ = summaries_.recent_.scan({prefix, range_.to}, Deletions::kShow);
  for (recent_->seek(prefix); recent_->row() != nullptr && recent_->row()->key.starts_with(prefix); recent_->next()) {
    const Row& row = *recent_->row();
    // A stage does not see its own rows.
    if (row.stamp < noted_.row()->stamp) continue;
    const ObjectKey key = parseObjectKey(row.key);
    if (key.part == ObjectPart::kRecord) {
      if (row.deleted) return std::nullopt;
      describe(summary, decodeRecord(row.value));
    } else if (key.part == ObjectPart::kBacklink) {
      Place place{key.parent, Bytes(key.name)};
      std::erase(summary.places, place);
      if (!row.deleted) summary.places.push_back(std::move(place));
    } else {
      summary.bare = false;
      break;
    }
    if (summary.places.size() > kMostPlaces) return std::nullopt;
  }
  return summary;
}

}  // namespace sheaf
