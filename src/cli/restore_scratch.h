#pragma once

// The places that a restore keeps its own data in: what they hold of it, and where they lie in its target.

#include "cli/session.h"
#include "restore/restore.h"
#include "runner/options.h"

namespace sheaf {

// The last run of the same restore.
struct EarlierRun {
  bool open = false;
  bool aborted = false;
  std::optional<RestoreParameters> parameters;  // of an open one that this release can take up
  std::vector<std::string> others;              // the targets of other restores that are open in that scratch
};
// It makes no scratch where the user has named none.
EarlierRun findEarlierRun(Session& session, const RunnerOptions& options, const std::string& name);

// The paths from the target to the repository, its ledger, the scratch and the cache. Throws Error(kUsage) if the
// target is part of one.
std::vector<Bytes> sparedPaths(Session& session, const RunnerOptions& options, const std::string& target);

}  // namespace sheaf
