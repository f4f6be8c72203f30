#pragma once

// Tells what a night has only carried on, since it could not look there.

#include "browse/snapshot_reader.h"
#include "upkeep/versions.h"

namespace sheaf::filter {

// For all fibers of a thread.
class Staleness {
 public:
  // The first two must outlive it.
  Staleness(Repository& repository, SegmentCache& cache, std::vector<SnapshotInfo> snapshots)
      : repository_(repository), cache_(cache), snapshots_(std::move(snapshots)) {}

  // Of those that have the object: the ones in which it is pending, lies in `~lost`, or below what is unlisted, hidden
  // or pending.
  SnapshotSet whereStale(ObjectId id, const SnapshotSet& snapshots);

 private:
  // Null if nothing in it is stale.
  SnapshotReader* readerOf(size_t place);

  Repository& repository_;
  SegmentCache& cache_;
  std::vector<SnapshotInfo> snapshots_;
  Budget opening_{1};
  std::map<size_t, std::unique_ptr<SnapshotReader>> readers_;
};

}  // namespace sheaf::filter
