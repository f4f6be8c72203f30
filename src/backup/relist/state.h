#pragma once

// What the passes keep from stage to stage.

#include <cstdint>

namespace sheaf {

struct RelistState {
  uint32_t passes = 0;
  uint32_t last_miss = 0;  // the last pass that found something older than the walk
  uint32_t last_sure_miss = 0;
  uint64_t pass_stamp = 0;  // rows with a higher stamp are the last pass's, or later
  bool proved = false;
};

}  // namespace sheaf
