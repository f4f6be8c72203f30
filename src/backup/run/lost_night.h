#pragma once

#include "model/attributes.h"

namespace sheaf {

constexpr std::string_view kLostFilesCounter = "lost_files";

// One directory of `~lost`: what a night has missed of the snapshot before it. Snapshots store it, so fields may only
// be appended.
struct LostNight {
  Bytes name;
  Time since;
  uint32_t rounds = 0;  // only release 0.5.0 went by it
  Time waits_since;     // `since`, or when an earlier night was last let go
  bool operator==(const LostNight&) const = default;
};

// What has passed over an unbroken series of nights that could not prove a deletion. Snapshots store it.
struct LostWait {
  Time counted_from;          // the first night of the series that kept this count
  std::vector<Time> rescans;  // when the last few began that were whole, and had no blind place; ascending
  bool operator==(const LostWait&) const = default;
};

// What tonight does with `~lost`. A time of zero applies to nothing.
struct LostPlan {
  std::vector<LostNight> nights;  // the last is tonight
  LostWait wait;
  Time given_up_before;  // what was missed earlier counts as deleted
  Time expire_before;    // what has waited since earlier is let go, and leaves a doubt
};

}  // namespace sheaf
