#pragma once

// Which project a directory of some snapshot counts for, by the path that the project has now.

#include "browse/snapshot_reader.h"
#include "repository/repository.h"
#include "table/loading_cache.h"

namespace sheaf::stats {

// That of the snapshot, or of the one that it is an extract of.
inline const std::string& sourceOf(const SnapshotInfo& info) {
  return info.extract_of.empty() ? info.source : info.extract_of;
}

// For any number of fibers. Snapshots are known by their places in StatsParameters::snapshots.
class Owners {
 public:
  Owners(Repository& repository, SegmentCache& cache, const std::vector<SnapshotInfo>& snapshots);

  bool isNewest(size_t place) const { return newest_.at(sourceOf(snapshots_.at(place))) == place; }
  // The directories may be of its `~lost`. A project that is gone has the path that it had in that snapshot.
  std::map<ObjectId, Bytes> projectsOf(size_t place, const std::vector<ObjectId>& directories);

 private:
  // Of a source's newest snapshot.
  struct Tops {
    Snapshot snapshot;
    std::map<ObjectId, Bytes> paths;

    // Null unless that id of `other` is a project's.
    const Bytes* pathOf(const Snapshot& other, ObjectId id) const;
    size_t memoryBytes() const { return 128 * paths.size(); }
  };

  Tops loadTops(size_t place);
  static Bytes projectOf(SnapshotReader& snapshot, ByteView path, const Tops& tops);

  Repository& repository_;
  SegmentCache& cache_;
  const std::vector<SnapshotInfo>& snapshots_;
  std::map<std::string, size_t> newest_;
  LoadingCache<Tops> tops_{64 * kMiB};
};

}  // namespace sheaf::stats
