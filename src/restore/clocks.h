#pragma once

// A restore's beginning is a time by the target's clock. Where each server has its own, that is the slowest metadata
// server's, and a stamp is compared with the beginning as its own server's clock had it.

#include "target/target.h"

namespace sheaf::restoring {

struct Clocks {
  bool areMany() const { return !shown.metadata.empty(); }
  // The moment of `shown`, by the target's clock.
  Time time() const;
  // An object's last change, by the target's clock. With many clocks it asks, and otherwise that is `ctime`.
  Time lastChange(TargetObject& object, Time ctime) const;
  // The latest that such a change may have been by the readings that gave `began`. Each set has its own errors.
  Time latest(Time change, Time began) const;

  ChangeTimes shown;     // at about the same moment
  int64_t doubt_ns = 0;  // the most that a metadata server's clock may have shown more
};

// As they were at `start`. It makes a file on each server, below that name in a private directory, and the caller
// removes them. Throws TargetError.
Clocks measureClocks(const std::string& location, const Handle& directory, ByteView name, Instant start);

}  // namespace sheaf::restoring
