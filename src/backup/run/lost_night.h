#pragma once

#include "model/attributes.h"

namespace sheaf {

constexpr std::string_view kLostFilesCounter = "lost_files";

// One directory of `~lost`: what a night has missed of the snapshot before it. Snapshots store it, so fields may only
// be appended.
struct LostNight {
  Bytes name;
  Time since;
  uint32_t rounds = 0;  // that have ended since
  Time round_began;     // the next has ended once every project is saved as of a later time
  bool operator==(const LostNight&) const = default;
};

}  // namespace sheaf
