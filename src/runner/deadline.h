#pragma once

// Ending a backup with a snapshot before its work is done (docs/nights.md).

#include "runner/runner.h"

namespace sheaf {

// Waits, and tells the run's walkers as the deadline comes near.
// The caller keeps `files` at the number that the run has saved.
void windDownBefore(Workspace& workspace, const std::string& run_name, Duration deadline, const uint64_t& files);

// If the source's open run was stopped while it closed, publishes it.
void finishClosing(Caller& caller, Runner& runner, const std::string& source);

// Closes an open backup at once, with no call to its source.
RunReport closeWithoutSource(Caller& caller, Runner& runner, const Run& run);

}  // namespace sheaf
