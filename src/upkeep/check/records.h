#pragma once

// The part of check that reads the small objects and their twins: keys, the ledger, and the notes of runs and checks.

#include "upkeep/check/check.h"
#include "upkeep/check/pairs.h"

namespace sheaf {

// Each message names the record and what mends it. Damage that stops no backup and no restore is harmless.
// Returns how many objects lack a twin.
uint64_t checkRecords(Repository& repository, CheckFindings& findings, const std::function<void(const Problem&)>& visit,
                      check::Repair repair = check::Repair::kNo);

}  // namespace sheaf
