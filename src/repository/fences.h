#pragma once

// Only the store can say for good that a run is dead, since a ledger may be put back. A prune writes the run's *fence*,
// and then looks for its manifests and ballots. The run stores each of those, and then looks for its fence.
//
// A full store may refuse even that empty object, but a deletion needs no room. Prune then first removes the run's
// plans and its manifests' twins, without which a snapshot is still whole. A lead looks for its plan before it commits
// or votes, and one that has begun without a plan looks for the twin.

#include "store/store.h"

namespace sheaf {

bool isFenced(Store& store, const std::string& run);
// In place of a fence that there is no room for.
void fenceByDeleting(Store& store, const std::string& run);
// For a run that has lost its plan. If the twin has gone too, it fences the run and throws as failAsFenced().
void requireTwinOfManifest(Store& store, const std::string& run, const std::string& manifest);
// Throws Error(kDamaged).
[[noreturn]] void failAsFenced();

}  // namespace sheaf
