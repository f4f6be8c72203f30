#include "backup/saved_rules.h"

#include "backup/run/handover.h"

namespace sheaf {

std::vector<Bytes> SavedRules::allPatterns() const {
  std::vector<Bytes> patterns = excludes;
  patterns.insert(patterns.end(), own_directories.begin(), own_directories.end());
  return patterns;
}

SavedRules rulesOf(const Snapshot& snapshot) {
  const Bytes stored = savedRules(snapshot);
  Decoder in(stored);
  SavedRules rules{in.get<std::vector<Bytes>>(), in.get<bool>(), in.get<bool>()};
  // Format 1 names no release, and has ids here.
  if (snapshot.facts.release.empty()) return rules;
  in.get(rules.own_directories);
  if (!in.done()) in.get(rules.markers);
  return rules;
}

}  // namespace sheaf
