#pragma once

// What check, prune and forget --prune share.

#include "cli/command.h"
#include "cli/runner_options.h"
#include "runner/scratch_run.h"
#include "upkeep/prune/prune.h"

namespace sheaf {

// Tells the user of a run that has not finished, and returns its exit code.
Exit reportUnfinished(Session& session, const RunReport& report);

struct PruneOptions {
  PruneParameters parameters;
  RunnerOptions runner;
};

// All but --dry-run.
void addPruneOptions(CLI::App& app, PruneOptions& options);
Exit runPrune(Session& session, PruneOptions options);

}  // namespace sheaf
