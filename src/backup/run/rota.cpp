#include "backup/run/rota.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "format/catalog.h"

namespace sheaf {
namespace {

constexpr double kNight = 24 * 3600;
// The next run is expected at most this much later than the longest interval so far, and within 30 hours.
constexpr double kLateness = 1.25;
// A long run or a long pause must not leave the next run owing the whole tree, unless that is late.
constexpr double kMostNights = 3;

double secondsBetween(Time from, Time to) {
  return static_cast<double>(to.seconds - from.seconds) +
         (static_cast<double>(to.nanoseconds) - from.nanoseconds) / 1e9;
}

}  // namespace

bool Arc::holds(ObjectId directory) const {
  const Bytes key = idKey(directory);
  return (XXH3_64bits(key.data(), key.size()) - start) % kCircle < length;
}

Arc Rota::due(Duration period, Time now) const {
  if (period <= 0s) return {cursor};
  // After a clock that was ahead, a night's share is as good a guess as any.
  const double elapsed = now < moved ? kNight : secondsBetween(moved, now);
  double longest = elapsed;
  for (size_t i = 1; i < reviews.size(); ++i)
    longest = std::max(longest, secondsBetween(reviews[i - 1].time, reviews[i].time));
  const double lap = std::chrono::duration<double>(period).count() - kLateness * std::min(longest, kNight);
  const double owed = std::min(elapsed, kMostNights * kNight);
  if (owed >= lap) return {cursor, kCircle};
  const auto length = static_cast<uint64_t>(std::ceil(owed / lap * kCircle));
  return {cursor, std::max(late(period, now), length < kShortestArc ? 0 : length)};
}

uint64_t Rota::late(Duration period, Time now) const {
  if (period <= 0s || counted_from == Time{}) return 0;
  uint64_t length = 0;
  for (const Review& review : reviews) {
    if (secondsBetween(std::max(review.time, counted_from), now) <= 2 * std::chrono::duration<double>(period).count())
      break;
    length += review.length;
  }
  return length;
}

void Rota::advance(const Arc& arc, Time now) {
  if (arc.length == 0) return;
  for (uint64_t left = arc.length; left > 0 && !reviews.empty();) {
    const uint64_t taken = std::min(left, reviews.front().length);
    left -= taken;
    reviews.front().length -= taken;
    if (reviews.front().length == 0) reviews.erase(reviews.begin());
  }
  reviews.push_back({arc.length, now});
  cursor = (arc.start + arc.length) % kCircle;
  moved = now;
}

}  // namespace sheaf
