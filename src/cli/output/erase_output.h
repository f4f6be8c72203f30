#pragma once

#include "cli/session.h"
#include "upkeep/erase/erase.h"

namespace sheaf {

// The receipt, with all that still keeps some of it. The exit code is partial if that is in this repository, and no
// prune will end it.
Exit printErasure(Session& session, const Erasure& erasure, const std::string& what, bool dry_run = false);
Exit printErasures(Session& session, const std::vector<Erasure>& erasures);
// While the snapshots still have them.
void printNamesElsewhere(Session& session, const EraseResult& result);

}  // namespace sheaf
