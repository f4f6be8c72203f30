#pragma once

#include "format/snapshot.h"

namespace sheaf {

// What a snapshot's run was told to leave out, as describeRules() stored it.
struct SavedRules {
  std::vector<Bytes> excludes;
  bool exclude_caches = false;
  bool cross_mounts = false;
  std::vector<Bytes> own_directories;

  std::vector<Bytes> allPatterns() const;
};

SavedRules rulesOf(const Snapshot& snapshot);

}  // namespace sheaf
