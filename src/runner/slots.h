#pragma once

// The order of several sources that share one night. The ledger remembers what it takes.

#include "repository/repository.h"

namespace sheaf {

// A source that has no whole snapshot yet, owes work or has an open run may take all of the night, as may one that did
// last time. So the others go before it, and those of its kind go first in turn. Otherwise the given order holds.
std::vector<std::string> orderSlots(Repository& repository, const std::vector<std::string>& sources);

// Calls `turn`, and notes for the next night's order whether it has taken all the time that was left.
void takeTimedSlot(Repository& repository, const std::string& source, const std::string& stop_at,
                   const std::function<void()>& turn);

}  // namespace sheaf
