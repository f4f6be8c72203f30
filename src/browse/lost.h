#pragma once

// Reading `~lost` (format/lost.h).

#include "browse/snapshot_reader.h"
#include "repository/repository.h"

namespace sheaf {

Snapshot loadTree(Repository& repository, const SnapshotInfo& info, bool with_lost);

// The paths of its nights, the oldest first. Each stands for the source's root. None unless it was loaded with those.
std::vector<Bytes> lostNights(SnapshotReader& snapshot);

}  // namespace sheaf
