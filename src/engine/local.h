#pragma once

#include "engine/costs.h"
#include "engine/run.h"

namespace sheaf {

// Runs a program from `start` to its conclusion in the calling process, with no ledger, checkpoints
// or resume: for small jobs and for tests. Objects go to `store`. Returns the last stage.
// With `costs`, it takes the thread's traffic for them. So a run inside a task of another has none.
// With `limits`, its workers keep to those and to their servers' windows.
Stage runLocally(Program& program, Stage start, Services& services, Store& store, Costs* costs = nullptr,
                 const Limits* limits = nullptr);

}  // namespace sheaf
