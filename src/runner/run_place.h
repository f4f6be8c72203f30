#pragma once

#include "runner/caller.h"

namespace sheaf {

// Whether the run's workspace is the repository, and no scratch place.
bool livesInRepository(const Run& run);
// For a command that works on a run: if that writes to the repository, this must not be a copy of its files.
void requirePlaceOf(Caller& caller, const Run& run);

}  // namespace sheaf
