#pragma once

// What the runs that build on a source's snapshots know of its erasures (upkeep/erase/erase.h).

#include "engine/run.h"

namespace sheaf {

constexpr const char* kEraseKind = "erase";
inline std::string eraseRunName(const std::string& source) { return "erase-" + source; }

// For a run that is open, before it reads the source's snapshots; an empty `source` means all. It gives up an open
// erasure, which has changed nothing, so that one which was interrupted costs no night. Throws Error(kUnavailable)
// while one publishes, or if `own_run` has ended.
void takePrecedence(Workspace& workspace, const std::string& source, const std::string& own_run);

}  // namespace sheaf
