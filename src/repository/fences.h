#pragma once

// Only the store can say for good that a run is dead, since a ledger may be put back. A prune writes the run's *fence*,
// and then looks for its manifests and ballots. The run stores each of those, and then looks for its fence.

#include "store/store.h"

namespace sheaf {

bool isFenced(Store& store, const std::string& run);
// Throws Error(kDamaged).
[[noreturn]] void failAsFenced();

}  // namespace sheaf
