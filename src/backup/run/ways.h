#pragma once

// kWaysTable, which has directories by their depth, the deepest first. A key is levelKey() and then the id.

#include "backup/run/planner.h"

namespace sheaf {

// Through a cache, a deeper tree stays unproved. Else one user could make every night wait for hours.
constexpr uint64_t kMostCachedLevels = 32;
constexpr size_t kLevelBytes = 8;

inline Bytes levelKey(uint64_t depth) {
  Bytes key;
  Encoder(key).fixed64(UINT64_MAX - depth);
  return key;
}

// No id is all ones.
inline Bytes endOfLevel(const Bytes& level) { return level + Bytes(kIdBytes, '\xff'); }

// Advances RelistState::next_level.
inline std::optional<KeyRange> takeNextLevel(Planner& run) {
  TableReader ways(run.cache, tableOf(run.stage.tables, kWaysTable));
  const Cursor rows = ways.scan({run.state.relist.next_level, {}});
  if (rows.row() == nullptr) return std::nullopt;
  const Bytes level(rows.row()->key.substr(0, kLevelBytes));
  return KeyRange{level, run.state.relist.next_level = endOfLevel(level)};
}

}  // namespace sheaf
