#pragma once

// What the passes keep from stage to stage.

#include <cstdint>

namespace sheaf {

struct RelistState {
  uint32_t pass = 1;            // the walk is the first
  uint64_t changes_before = 0;  // kChangesCounter when the pass began
  bool quiet = false;           // the pass found no change, so all listings were true at one instant
  bool alarm = false;           // something lives, and has not been saved
};

}  // namespace sheaf
