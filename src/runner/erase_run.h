#pragma once

#include "runner/runner.h"
#include "upkeep/erase/erase.h"

namespace sheaf {

RunReport runErase(Caller& caller, const EraseParameters& parameters, const RunnerOptions& options);
// Removes the erased names from outside the snapshots. It comes before any verdict of a closed run.
void tidyAfterErasure(Repository& repository, const RunReport& report);

// For a command that will build on the source's snapshots: finishes an erasure that was stopped while it published.
void finishErasure(Repository& repository, Runner& runner, const std::string& source);

}  // namespace sheaf
