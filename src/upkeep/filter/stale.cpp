#include "upkeep/filter/stale.h"

#include "browse/gaps.h"
#include "engine/partition.h"
#include "format/lost.h"

namespace sheaf::filter {

SnapshotReader* Staleness::readerOf(size_t place) {
  const Budget::Lease turn = opening_.take();
  if (const auto known = readers_.find(place); known != readers_.end()) return known->second.get();
  Snapshot snapshot = repository_.load(snapshots_.at(place));
  std::unique_ptr<SnapshotReader>& reader = readers_[place];
  if (hasRows(snapshot.tables, kNotesTable) || hasRows(snapshot.tables, kLostNamesTable))
    reader = std::make_unique<SnapshotReader>(cache_, withLost(std::move(snapshot)));
  return reader.get();
}

SnapshotSet Staleness::whereStale(ObjectId id, const SnapshotSet& snapshots) {
  SnapshotSet stale;
  for (const size_t place : snapshots.places()) {
    SnapshotReader* reader = readerOf(place);
    if (reader == nullptr) continue;
    bool is_lost = false;
    reader->forEachPlace(id, [&](const Place& first) {
      is_lost = isInLost(first.parent);
      return false;
    });
    if (is_lost || staleNoteFor(*reader, id)) stale.add(place);
  }
  return stale;
}

}  // namespace sheaf::filter
