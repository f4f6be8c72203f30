#pragma once

#include <cstdint>

namespace sheaf {

// How a night has found one mount (backup/seal/covers.h). Snapshots store it, so fields may only be appended.
struct Cover {
  uint64_t place = 0;     // a hash of its path
  uint64_t contents = 0;  // these three are Beneath's; zero if nothing was seen
  uint64_t mounting = 0;
  uint64_t root_mounting = 0;
  uint64_t saved = 0;       // a hash of the saved objects that were found beneath it
  bool was_remade = false;  // since the night before
  bool is_suspect = false;  // something may have moved beneath it, which a later night will be the first to drop
  bool operator==(const Cover&) const = default;
};

}  // namespace sheaf
