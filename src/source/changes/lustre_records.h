#pragma once

// The records of a Lustre change log, as /dev/changelog-* gives them.

#include <vector>

#include "source/changes/change_log.h"

namespace sheaf::posix {

struct LustreRecord {
  uint64_t index = 0;  // counts from 1
  uint64_t hash = 0;   // the same for every reader and release
  Time time;
  std::vector<Change> changes;                                        // none if it tells of no change
  enum Handling : uint8_t { kNone, kOpen, kClose } handling = kNone;  // also for reading
};

// Takes the first record off `bytes`. Throws Error(kFailed) if they do not start with a whole one.
LustreRecord takeLustreRecord(ByteView& bytes);

}  // namespace sheaf::posix
