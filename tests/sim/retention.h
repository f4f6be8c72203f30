#pragma once

// What `forget --keep-last` may and must do to one source, by docs/upkeep.md.

#include <map>
#include <set>

#include "format/snapshot.h"
#include "repository/repository.h"

namespace sheaf::sim {

// By the project's path.
using SavedTimes = std::map<Bytes, std::optional<Time>>;
SavedTimes savedTimes(Repository& repository, const SnapshotInfo& info);
// savedTimes() leaves out the projects that are gone.
bool hasUnsavedGoneProject(Repository& repository, const SnapshotInfo& info);

struct Forgetting {
  std::vector<SnapshotInfo> before;  // oldest first
  size_t raced = 0;                  // so many of the last were published meanwhile, so it may not have seen those
  uint64_t kept = 0;
  std::set<uint64_t> held;       // all along, by sequence
  std::set<uint64_t> once_held;  // for some of the time
  // The id of a snapshot, and that of one which its blind places keep while it is the newest.
  std::set<std::pair<std::string, std::string>> doubts;
  std::map<uint64_t, SavedTimes> saved;  // by sequence
  std::set<uint64_t> with_unsaved_gone;
};

// Throws unless `left`, by sequence, is what it could have left.
void checkForgetting(const Forgetting& forgetting, const std::set<uint64_t>& left);

}  // namespace sheaf::sim
