#pragma once

#include "backup/state.h"

namespace sheaf {

// The rules of docs/churn.md that only rare interleavings need. A test leaves one out through
// BackupParameters::omitted_rule, to show that its checks would notice; no command sets that.
enum class ChurnRule : uint8_t {
  kNone,
  kTwoCuts,
  kRecheckOldRows,
  kCarryOver,
  kFollowDepartures,
  kKeepDeadParents,
  kUnpinMovedDirectories,
};

inline bool obeys(const BackupParameters& parameters, ChurnRule rule) {
  return parameters.omitted_rule != static_cast<uint8_t>(rule);
}

}  // namespace sheaf
