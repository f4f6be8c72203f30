#pragma once

#include <vector>

#include "model/attributes.h"

namespace sheaf {

// What a mount covers. Root can look, and so can anybody in a view.
struct Beneath {
  enum Seen : uint8_t { kNothing, kPart, kAll };

  Seen seen = kNothing;
  bool has_files = false;     // among what was seen; directories do not count
  std::vector<ObjectId> ids;  // of those, and of the directories that were not listed to their end
  bool by_path = false;       // so there are none
  // What any move into some directories changes.
  struct Trace {
    uint64_t hash = 0;
    Time changed;
  };
  Trace met;                       // of all that were met
  Trace unlisted;                  // of those that were not listed to their end
  bool contents_tell_all = false;  // no directory lies in what was not seen
  // A hash that tells this mount from any other that is made there, and one that tells the same of the root's mount.
  // Zero if the kernel cannot, or if the mount has come by itself.
  uint64_t mounting = 0;
  uint64_t root_mounting = 0;
  bool came_by_itself = false;
};

}  // namespace sheaf
