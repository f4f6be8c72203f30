#pragma once

// Checking an object and its twin, and mending one from the other.

#include "repository/repository.h"
#include "repository/twins.h"

namespace sheaf::check {

struct PairState {
  enum Kind : uint8_t {
    kSound,
    kWithoutTwin,  // as all that format 1 wrote
    kHalfLost,     // one of the two is sound
    kMended,
    kLost,
  };
  Kind kind = kSound;
  std::string message;  // what is wrong, or was
};

// Then its manifest and segments had their twins before it was listed. Format 1 did not record what a run added.
inline bool isMadeWithTwins(const SnapshotInfo& info) { return info.bytes_added.has_value(); }

enum class Repair : uint8_t { kNo, kYes };

PairState checkSegmentPair(Repository& repository, const Segment& segment, Repair repair);
// For an object that is read whole. `parse` throws Error(kDamaged) unless its bytes are sound.
PairState checkObjectPair(Store& store, const std::string& key, const std::function<void(ByteView)>& parse,
                          Repair repair);

}  // namespace sheaf::check
