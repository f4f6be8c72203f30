#pragma once

// Ending a backup with a snapshot before its work is done (docs/nights.md).

#include "runner/runner.h"

namespace sheaf {

// If the source's open run was stopped while it closed, publishes it: without the source, if that is not as it was.
void finishClosing(Caller& caller, Runner& runner, const std::string& source);

// Closes an open backup at once, with no call to its source.
RunReport closeWithoutSource(Caller& caller, Runner& runner, const Run& run);

}  // namespace sheaf
