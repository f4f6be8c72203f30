#pragma once

#include <CLI/App.hpp>

#include "runner/open.h"
#include "runner/options.h"

namespace sheaf {

// --jobs, --walkers, --listen, --stop-at and --checkpoint-interval.
void addRunnerOptions(CLI::App& app, RunnerOptions& options);
// The same, and --scratch.
void addScratchOptions(CLI::App& app, RunnerOptions& options);
// --max-rate.
void addRateOption(CLI::App& app, LimitOptions& options);
// That, --max-ops and --greedy.
void addLimitOptions(CLI::App& app, LimitOptions& options);

}  // namespace sheaf
