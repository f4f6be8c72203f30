#pragma once

#include <cstdint>

namespace sheaf {

// How a night has found one mount (backup/seal/covers.h). Snapshots store it, so fields may only be appended.
struct Cover {
  uint64_t place = 0;     // a hash of its path
  uint64_t contents = 0;  // the hash of Beneath::met; zero if nothing was seen
  uint64_t mounting = 0;
  uint64_t root_mounting = 0;
  uint64_t saved = 0;       // a hash of the saved objects that were found beneath it
  bool was_remade = false;  // since the night before
  bool is_suspect = false;  // something may have moved beneath it, which a later night will be the first to drop
  uint64_t unlisted = 0;    // the hash of Beneath::unlisted
  // Changes beneath it have raised a doubt. Further ones raise none, until it has been still for so many nights.
  uint32_t in_use = 0;
  bool operator==(const Cover&) const = default;
};

}  // namespace sheaf
