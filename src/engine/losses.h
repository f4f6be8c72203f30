#pragma once

#include "engine/run.h"

namespace sheaf {

// Looks for all that a live run has stored and still needs: its stage, its checkpoints, and the segments that those
// name. Says what is missing, if anything. It counts only if the run is still in that stage afterwards.
// With `as_planned`, whatever the ledger says of its shards.
std::optional<std::string> findLoss(Workspace& workspace, const Run& run, bool as_planned = false);

}  // namespace sheaf
