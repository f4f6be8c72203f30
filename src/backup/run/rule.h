#pragma once

#include <cstdint>

namespace sheaf {

// The rules of docs/churn.md that only rare interleavings need. A test leaves one out, to show that its
// checks would notice. No command does, and it is never stored.
enum class ChurnRule : uint8_t {
  kNone,
  kTwoCuts,
  kRecheckOldRows,
  kCarryOver,
  kFollowDepartures,
  kKeepDeadParents,
  kDoubtMovedDirectories,
  kReviewWhatIsLeft,
  kKeepUnsweptDue,
};

}  // namespace sheaf
