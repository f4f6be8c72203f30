#pragma once

// What the rolling rescan reviews when. An entry's place is a hash of the id of its directory, which no rename
// changes: a point on a circle. Each run that follows a log or a list reviews the next arc of it.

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

// Snapshots store it (Handover), so only a published run moves the cursor.
struct Rota {
  struct Review {
    uint64_t length = 0;
    Time time;  // zero if it is not known
    bool operator==(const Review&) const = default;
  };
  uint64_t cursor = 0;
  std::vector<Review> reviews;  // once round the circle from the cursor, and so the oldest first
  Time moved;                   // when the cursor last did, or everything was looked at
  // The end of the last full run or rescan, which may have taken weeks: no look counts as older. Zero until that is
  // known.
  Time counted_from;

  static Rota allAt(Time time) { return {.reviews = {{kCircle, time}}, .moved = time}; }
  std::optional<Time> oldestReview() const {
    return reviews.empty() || reviews[0].time == Time{} ? std::nullopt : std::optional(reviews[0].time);
  }
  // So long that no review is older than `period` by the next run. It may be empty.
  Arc due(Duration period, Time now) const;
  // How much of the circle, from the cursor on, has gone without a look for over twice the period.
  uint64_t late(Duration period, Time now) const;
  void advance(const Arc& arc, Time now);
  bool operator==(const Rota&) const = default;
};

struct RollingState {
  Rota rota;
  Arc due;        // what is left of tonight's share
  Arc reviewing;  // the part before it, which the present stage reviews
  bool rescan_was_cut = false;
  bool is_late = false;  // even after tonight's share
};

}  // namespace sheaf
