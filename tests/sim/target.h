#pragma once

#include "restore/memory_target.h"
#include "support/oracle.h"

namespace sheaf::sim {

// Throws unless the target holds exactly what the snapshot does.
void compare(const MemoryTarget& target, const SnapshotRows& snapshot);

}  // namespace sheaf::sim
