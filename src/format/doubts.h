#pragma once

#include <fmt/format.h>

#include "format/snapshot.h"

namespace sheaf {

// In place of Doubt::snapshot, from a night for which damage has hidden the history. It cannot tell which snapshots are
// sound, so this means whichever is the last one before it.
inline std::string lastSnapshotBefore(uint64_t sequence) { return fmt::format("before.{}", sequence); }

// `next` is the sequence of the one that follows it now.
inline bool isAbout(const Doubt& doubt, const SnapshotInfo& info, uint64_t next) {
  for (uint64_t sequence = info.sequence + 1; sequence <= next; ++sequence) {
    if (doubt.snapshot == lastSnapshotBefore(sequence)) return true;
  }
  return doubt.snapshot == info.id;
}

}  // namespace sheaf
