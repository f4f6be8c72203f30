#pragma once

// Runs that work in a mounted directory, as a backup and a restore do. Their parameters hold what the opening command
// saw of it (runner/vantage.h), and whoever sees something else takes none of their work.

#include "restore/restore.h"
#include "runner/open.h"

namespace sheaf {

// The request, which also puts that into a new run's parameters.
RunRequest notingVantage(RunRequest request);

// `run` has its parameters.
bool wasBegunByThisUser(const Run& run);

// It expects the mounts that the restore began with, and works in.
std::unique_ptr<Target> openTargetOfRun(const RestoreParameters& parameters);

// Its programs compare it when a command would resume a run. In a process that `joins` they do so all along, and so
// does every process of a restore that works in mounts below its target.
ProgramFactory comparingVantage(ProgramFactory factory, bool joins);

}  // namespace sheaf
