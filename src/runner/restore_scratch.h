#pragma once

// The places that a restore keeps its own data in: what they hold of it, and where they lie in its target.

#include "restore/history.h"
#include "runner/caller.h"
#include "runner/options.h"

namespace sheaf {

// Sheaf's cache for all repositories. Empty if there is no place for it.
std::string cacheFolder(Caller& caller);

// It makes no scratch where the user has named none, and for a dry run none at all.
EarlierRun lookIntoScratch(Caller& caller, RunnerOptions options, const std::string& name, bool dry_run);

// The paths from the target to the repository, its ledger, the scratch and the cache. Throws Error(kUsage) if the
// target is part of one.
std::vector<Bytes> sparedPaths(Caller& caller, const RunnerOptions& options, const std::string& target);

}  // namespace sheaf
