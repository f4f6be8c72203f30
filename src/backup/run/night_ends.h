#pragma once

// When a source's last nights ended. A record that a night finds the same is not written again, so its stamp tells
// since when the file has had that version. Snapshots store this.

#include <algorithm>
#include <vector>

#include "format/snapshot.h"

namespace sheaf {

struct NightEnds {
  struct End {
    uint64_t stamp = 0;  // no row of that night has a higher one
    Time finished;
    bool operator==(const End&) const = default;
  };

  // These, and then `base`. No rule asks whether a file has stood still for over an hour.
  NightEnds with(const Snapshot& base) const {
    constexpr int64_t kSecondsKept = 3600;
    constexpr int64_t kSecondsApart = 30;
    NightEnds next = *this;
    const int64_t now = base.info.finished.seconds;
    if (ends.empty() || now - ends.back().finished.seconds >= kSecondsApart)
      next.ends.push_back({base.stamp, base.info.finished});
    while (next.ends.size() > 1 && now - next.ends[1].finished.seconds > kSecondsKept)
      next.ends.erase(next.ends.begin());
    return next;
  }

  // A time by which a row of `base` had been written. These are that snapshot's.
  Time writtenBy(uint64_t stamp, const SnapshotInfo& base) const {
    const auto night = std::ranges::lower_bound(ends, stamp, {}, &End::stamp);
    return night == ends.end() ? base.finished : night->finished;
  }

  bool operator==(const NightEnds&) const = default;

  std::vector<End> ends;  // the oldest first
};

}  // namespace sheaf
