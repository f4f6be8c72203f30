#pragma once

// The part of check that reads what no snapshot refers to: keys, the ledger, and the notes of runs and checks.

#include "upkeep/check/check.h"

namespace sheaf {

// Each message names the record and what mends it. Damage that stops no backup and no restore is harmless.
void checkRecords(Repository& repository, const std::function<void(const Problem&)>& visit);

}  // namespace sheaf
