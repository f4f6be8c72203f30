#pragma once

// What `forget --keep-last` may and must do to one source, by docs/upkeep.md.

#include <set>

#include "format/snapshot.h"

namespace sheaf::sim {

struct Forgetting {
  std::vector<SnapshotInfo> before;  // oldest first
  bool raced = false;                // the last of them was published meanwhile, so it may not have seen that one
  uint64_t kept = 0;
  std::set<uint64_t> held;       // all along, by sequence
  std::set<uint64_t> once_held;  // for some of the time
  // The id of a snapshot, and that of one which its blind places keep while it is the newest.
  std::set<std::pair<std::string, std::string>> doubts;
};

// Throws unless `left`, by sequence, is what it could have left.
void checkForgetting(const Forgetting& forgetting, const std::set<uint64_t>& left);

}  // namespace sheaf::sim
