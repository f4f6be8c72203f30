#pragma once

#include "exclude/tags.h"
#include "format/snapshot.h"

namespace sheaf {

// What an erasure leaves of a pattern. It is not anchored, so the next backup looks everywhere for what that had left
// out.
constexpr std::string_view kErasedPattern = "(erased)";

// What a snapshot's run was told to leave out, as describeRules() stored it.
struct SavedRules {
  std::vector<Bytes> excludes;
  bool exclude_caches = false;
  bool cross_mounts = false;
  std::vector<Bytes> own_directories;
  std::vector<Bytes> markers;

  std::vector<Bytes> allPatterns() const;
  Tags tags() const { return {exclude_caches, markers}; }
};

SavedRules rulesOf(const Snapshot& snapshot);

}  // namespace sheaf
