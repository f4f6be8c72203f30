#pragma once

// Reading `~lost` (format/lost.h).

#include <map>
#include <set>

#include "browse/snapshot_reader.h"
#include "repository/repository.h"

namespace sheaf {

Snapshot loadTree(Repository& repository, const SnapshotInfo& info, bool with_lost);

// The paths of its nights, the oldest first. Each stands for the source's root. None unless it was loaded with those.
std::vector<Bytes> lostNights(SnapshotReader& snapshot);
// Where those nights have that path.
std::vector<Bytes> lostPaths(SnapshotReader& snapshot, const std::vector<Bytes>& nights, ByteView path);
// Where they have those directories, whatever these are called by now.
std::multimap<ObjectId, Bytes> lostPathsOf(SnapshotReader& snapshot, const std::set<ObjectId>& directories);
// Those of its nights that have a file outside these paths, and outside these directories of `~lost`.
std::vector<Bytes> lostNightsOutside(SnapshotReader& snapshot, const std::set<Bytes>& paths,
                                     const std::set<Bytes>& parts);
// Where the newest night has that path.
std::optional<Bytes> findInLost(Repository& repository, const SnapshotInfo& info, ByteView path);

}  // namespace sheaf
