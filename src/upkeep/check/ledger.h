#pragma once

// The part of check that reads the ledger, and holds the store's list of snapshots against it.

#include "upkeep/check/check.h"

namespace sheaf::check {

struct LedgerRuns {
  bool are_known = false;
  std::set<std::string> live;  // their ids
  bool copy_publishes = false;
};

LedgerRuns checkLedger(Repository& repository, const std::function<void(const Problem&)>& visit);

}  // namespace sheaf::check
