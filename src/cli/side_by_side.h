#pragma once

// A command for several sources. Each gets a process that runs the same command for it alone, so one that hangs or
// fails costs only itself (journal/sources-side-by-side.md).

#include "cli/session.h"

namespace sheaf {

struct SideSource {
  std::string name;
  std::string stop_at;  // empty if it has none
};

// Returns the worst exit code. In those processes, Session::only_source is set.
Exit runSideBySide(Session& session, std::vector<SideSource> sources, bool needs_repository = true);

}  // namespace sheaf
