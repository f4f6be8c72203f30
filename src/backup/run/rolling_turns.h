#pragma once

// Whose turn it is in the rolling rescan. An entry's turn is a hash of the id of its directory, which no rename
// changes: a point on a circle. Each run that follows a log or a list looks at the next arc of it.

#include "model/attributes.h"

namespace sheaf {

constexpr uint64_t kCircle = uint64_t{1} << 32;
// Finding the directories costs a reading of all names, so a smaller share waits for a later run.
constexpr uint64_t kShortestArc = kCircle / 256;

struct Arc {
  uint64_t start = 0;
  uint64_t length = 0;
  bool holds(ObjectId directory) const;
};

// Snapshots store it (BackupResume), so only a published run moves the cursor.
struct Turns {
  struct Look {
    uint64_t length = 0;
    Time time;  // zero if it is not known
  };
  uint64_t cursor = 0;
  std::vector<Look> looks;  // once round the circle from the cursor, and so the oldest first
  Time moved;               // when the cursor last did, or everything was looked at

  static Turns allAt(Time time) { return {.looks = {{kCircle, time}}, .moved = time}; }
  std::optional<Time> oldestLook() const {
    return looks.empty() || looks[0].time == Time{} ? std::nullopt : std::optional(looks[0].time);
  }
  // So long that no look is older than `period` by the next run. It may be empty.
  Arc due(Duration period, Time now) const;
  void advance(const Arc& arc, Time now);
};

struct RollingState {
  Turns turns;
  Arc due;      // what is left of tonight's share
  Arc looking;  // the part before it, which the present stage looks at
  bool rescan_was_cut = false;
};

}  // namespace sheaf
