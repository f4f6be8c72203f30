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

std::optional<ObjectSummary> bringUpToDate(const Row& noted, Cursor& recent) {
  auto summary = decode<ObjectSummary>(noted.value);
  for (recent.seek(noted.key); recent.row() != nullptr && recent.row()->key.starts_with(noted.key); recent.next()) {
    const Row& row = *recent.row();
    // A stage does not see its own rows.
    if (row.stamp < noted.stamp) continue;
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

std::vector<std::optional<ObjectSummary>> Summaries::of(const std::vector<Bytes>& ids) {
  Cursor noted = noted_.scanKeys(ids);
  Cursor recent = recent_.scanKeys(ids, Deletions::kShow);
  std::vector<std::optional<ObjectSummary>> summaries;
  summaries.reserve(ids.size());
  for (const Bytes& id : ids) {
    noted.seek(id);
    summaries.push_back(noted.row() && noted.row()->key == id ? bringUpToDate(*noted.row(), recent) : std::nullopt);
  }
  return summaries;
}

}  // namespace sheaf
