#pragma once

#include "repository/repository.h"

namespace sheaf {

// Tells, as of its making, which snapshots prune may have taken from a reader. What those lack is no damage.
class Superseded {
 public:
  // An empty `source` means all.
  explicit Superseded(Repository& repository, const std::string& source = {});

  // An erasure has written it anew.
  bool hasLaterEdition(const SnapshotInfo& info) const;
  bool contains(const SnapshotInfo& info) const { return forgotten_.contains(info.id) || hasLaterEdition(info); }

 private:
  std::set<std::string> forgotten_;
  std::map<std::pair<std::string, std::string>, uint64_t> editions_;  // by source and id
};

}  // namespace sheaf
