#pragma once

#include "engine/run.h"

namespace sheaf {

// Runs a program from `start` to its conclusion in the calling process, with no ledger, checkpoints
// or resume: for small jobs and for tests. Objects go to `store`. Returns the last stage.
Stage runLocally(Program& program, Stage start, Services& services, Store& store);

}  // namespace sheaf
