#pragma once

#include "runner/runner.h"
#include "upkeep/prune/prune.h"

namespace sheaf {

// Its counters include what an outdated prune, which it has finished first, has freed.
RunReport runPrune(Caller& caller, PruneParameters parameters, const RunnerOptions& options);

}  // namespace sheaf
