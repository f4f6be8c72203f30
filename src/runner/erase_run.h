#pragma once

#include "runner/runner.h"
#include "upkeep/erase/erase.h"

namespace sheaf {

// `path` is that of the selection, if it has one.
RunReport runErase(Caller& caller, const EraseParameters& parameters, ByteView path, const RunnerOptions& options);

// For a command that will build on the source's snapshots: finishes an erasure that was stopped while it published.
// False if there is none.
bool finishErasure(Runner& runner, const std::string& source);

}  // namespace sheaf
