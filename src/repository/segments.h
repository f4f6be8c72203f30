#pragma once

// What the objects of a snapshot's tables need before and after it is published.

#include "crypto/sealer.h"
#include "format/snapshot.h"
#include "store/store.h"

namespace sheaf {

// Makes sure that each of its segments and lists is there, twice. It lists their folders, and asks only for what those
// do not show. Throws Error(kDamaged) if one is missing, or if the only copy of one of its own is damaged.
void completeSegments(Store& store, Sealer& sealer, const Snapshot& snapshot);

// Removes what the snapshot's own run has written to its tables, and the manifest does not name.
void removeUnnamedSegments(Store& store, Sealer& sealer, const Snapshot& published);

}  // namespace sheaf
