#pragma once

#include "browse/snapshot_diff.h"

namespace sheaf {

// An entry of a snapshot, with all below it. Its id is zero if the snapshot has none there.
struct Subtree {
  SnapshotReader& snapshot;
  SnapshotEntry top;
};

// For subtrees, and for snapshots whose ids do not connect (catalog/lineage.h). It reads both whole, and finds no
// moves. Paths start at the tops.
void diffByPaths(const Subtree& before, const Subtree& after, ContentReader& contents,
                 const std::function<void(const Difference&)>& report);

}  // namespace sheaf
