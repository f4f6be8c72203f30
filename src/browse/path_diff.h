#pragma once

#include "browse/snapshot_diff.h"

namespace sheaf {

// For two snapshots whose ids do not connect (catalog/lineage.h). It reads both whole, and finds no moves.
void diffByPaths(SnapshotReader& before, SnapshotReader& after, ContentReader& contents,
                 const std::function<void(const Difference&)>& report);

}  // namespace sheaf
