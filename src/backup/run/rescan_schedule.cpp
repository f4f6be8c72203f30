#include "backup/run/rescan_schedule.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "base/spread.h"

namespace sheaf {
namespace {

constexpr double kNight = 24 * 3600;
// The next run is expected at most this much later than the longest interval so far, and within 30 hours.
constexpr double kLateness = 1.25;
// A long run or a long pause must not leave the next run to check the whole tree, unless that is late.
constexpr double kMostNights = 3;
// A stretch with so many cuts inside has at least twice the usual size.
constexpr ptrdiff_t kCutsToDivide = 3;

double secondsBetween(Time from, Time to) {
  return static_cast<double>(to.seconds - from.seconds) +
         (static_cast<double>(to.nanoseconds) - from.nanoseconds) / 1e9;
}

struct Pace {
  double lap = 0;          // the seconds in which all must be looked at
  double outstanding = 0;  // those that tonight's share stands for

  double partFor(double seconds) const { return seconds >= lap ? 1 : seconds / lap; }
};

Pace paceOf(const RescanSchedule& rescan_schedule, Duration period, Time now) {
  // After a clock that was ahead, a night's share is as good a guess as any.
  const double elapsed = now < rescan_schedule.moved ? kNight : secondsBetween(rescan_schedule.moved, now);
  std::set<Time> runs;
  for (const RescanSchedule::Stretch& stretch : rescan_schedule.stretches) runs.insert(stretch.looked);
  double longest = elapsed;
  for (auto run = runs.begin(); run != runs.end() && std::next(run) != runs.end(); ++run)
    longest = std::max(longest, secondsBetween(*run, *std::next(run)));
  return {toSeconds(period) - kLateness * std::min(longest, kNight), std::min(elapsed, kMostNights * kNight)};
}

void clearIfAllZero(std::vector<Time>& times) {
  if (std::ranges::all_of(times, [](Time time) { return time == Time{}; })) times.clear();
}

}  // namespace

std::optional<Time> RescanSchedule::oldestReview() const {
  const Time oldest = stretches.empty() ? Time{} : std::ranges::min(stretches, {}, &Stretch::looked).looked;
  return oldest == Time{} ? std::nullopt : std::optional(oldest);
}

bool RescanSchedule::needsShare(Duration period, Time now) const {
  if (period <= 0s) return false;
  const Pace pace = paceOf(*this, period, now);
  return pace.partFor(pace.outstanding) * kSmallestShare >= 1 || late(period, now) > 0;
}

void RescanSchedule::recut(const std::vector<ObjectId>& cuts) {
  std::vector<Stretch> next;
  bool follows_small = false;
  for (size_t i = 0; i < stretches.size(); ++i) {
    const Stretch& stretch = stretches[i];
    const auto first = std::ranges::upper_bound(cuts, stretch.from);
    const auto end = i + 1 < stretches.size() ? std::ranges::lower_bound(cuts, stretches[i + 1].from) : cuts.end();
    const bool is_small = i > 0 && std::ranges::lower_bound(cuts, stretch.from) == end;
    if (is_small && follows_small) {
      next.back().looked = std::min(next.back().looked, stretch.looked);
    } else {
      next.push_back(stretch);
    }
    follows_small = is_small;
    if (end - first < kCutsToDivide) continue;
    for (auto cut = first; cut != end; ++cut) next.push_back({*cut, stretch.looked});
  }
  stretches = std::move(next);
}

RescanSchedule::Share RescanSchedule::due(Duration period, Time now) const {
  const Pace pace = paceOf(*this, period, now);
  const auto countFor = [&](double seconds) {
    return static_cast<size_t>(std::ceil(pace.partFor(seconds) * static_cast<double>(stretches.size())));
  };
  // Stretches that were divided may have pushed others back in the queue.
  const size_t overdue = std::ranges::count_if(
      stretches, [&](const Stretch& stretch) { return secondsBetween(stretch.looked, now) > pace.lap; });
  Share share(stretches.size());
  std::iota(share.begin(), share.end(), 0);
  // Neighbours lie on one metadata server. A check that is dated after now, by a clock that was ahead, is of no known
  // age.
  std::ranges::sort(share, {}, [&](uint32_t place) {
    const Time looked = stretches[place].looked;
    return std::pair(looked > now ? Time{} : looked, spreadRank(place));
  });
  share.resize(
      std::max({countFor(pace.outstanding), std::min(overdue, countFor(kMostNights * kNight)), late(period, now)}));
  return share;
}

size_t RescanSchedule::late(Duration period, Time now) const {
  if (period <= 0s || counted_from == Time{}) return 0;
  return std::ranges::count_if(stretches, [&](const Stretch& stretch) {
    return secondsBetween(std::max(stretch.looked, counted_from), now) > 2 * toSeconds(period);
  });
}

void RescanSchedule::advance(const Share& share, Time now) {
  for (const uint32_t place : share) stretches.at(place).looked = moved = now;
}

uint32_t RescanSchedule::placeOf(ObjectId id) const {
  return std::ranges::upper_bound(stretches, id, {}, &Stretch::from) - stretches.begin() - 1;
}

void RollingState::recut(const std::vector<ObjectId>& cuts) {
  RescanSchedule exact = rescan_schedule;
  if (exact_looks.size() == exact.stretches.size()) {
    for (size_t i = 0; i < exact_looks.size(); ++i) exact.stretches[i].looked = exact_looks[i];
  }
  // Parts of an unreviewed stretch are unreviewed, and so is what it joins. That is how the oldest look is passed on.
  RescanSchedule reviewed = rescan_schedule;
  for (uint32_t i = 0; i < reviewed.stretches.size(); ++i) reviewed.stretches[i].looked = {isUnreviewed(i) ? 0 : 1};
  RescanSchedule tried = rescan_schedule;
  tries.resize(tried.stretches.size());
  for (size_t i = 0; i < tries.size(); ++i) tried.stretches[i].looked = tries[i];
  for (RescanSchedule* each : {&rescan_schedule, &exact, &reviewed, &tried}) each->recut(cuts);
  tries.clear();
  for (const RescanSchedule::Stretch& stretch : tried.stretches) tries.push_back(stretch.looked);
  clearIfAllZero(tries);
  unreviewed.stretches.clear();
  for (uint32_t i = 0; i < reviewed.stretches.size(); ++i) {
    if (reviewed.stretches[i].looked == Time{}) unreviewed.stretches.push_back(i);
  }
  exact_looks.clear();
  for (const RescanSchedule::Stretch& stretch : exact.stretches) exact_looks.push_back(stretch.looked);
}

void RollingState::advance(const RescanSchedule::Share& share, Time now) {
  const Time moved = rescan_schedule.moved;
  rescan_schedule.advance(share, now);
  // Those belong to an earlier share, and must not make the next one smaller.
  if (std::ranges::all_of(share, [&](uint32_t place) { return isUnreviewed(place); })) rescan_schedule.moved = moved;
  for (const uint32_t place : share) {
    if (!std::ranges::binary_search(by_status, place)) exact_looks.at(place) = now;
    if (place < tries.size()) tries[place] = {};
    std::erase(unreviewed.stretches, place);
  }
  clearIfAllZero(tries);
  if (unreviewed.stretches.empty()) unreviewed = {};
}

void RollingState::noteTries(const RescanSchedule::Share& share, Time now) {
  for (const uint32_t place : share) {
    tries.resize(rescan_schedule.stretches.size());
    tries.at(place) = now;
    std::erase(unreviewed.stretches, place);
  }
  if (unreviewed.stretches.empty()) unreviewed = {};
}

RescanSchedule::Share RollingState::dueWithTries(Duration period, Time now) const {
  RescanSchedule::Share oldest = rescan_schedule.due(period, now);
  if (tries.size() != rescan_schedule.stretches.size()) return oldest;
  RescanSchedule tried = rescan_schedule;
  for (size_t i = 0; i < tries.size(); ++i) {
    tried.stretches[i].looked = std::max(tried.stretches[i].looked, tries[i]);
    tried.moved = std::max(tried.moved, tries[i]);
  }
  RescanSchedule::Share share = tried.due(period, now);
  std::erase_if(oldest, [&](uint32_t place) { return std::ranges::find(share, place) != share.end(); });
  share.insert(share.end(), oldest.begin(), oldest.end());
  return share;
}

void RollingState::chooseByStatus(Duration period, Time now) {
  by_status = due;
  std::ranges::sort(by_status, std::greater(),
                    [&](uint32_t place) { return std::pair(exact_looks[place], spreadRank(place)); });
  // Each night takes its part of the exact looks, so that they do not all fall into one lap.
  by_status.resize(due.size() - due.size() / kLapsOfExactLook);
  std::erase_if(by_status, [&](uint32_t place) {
    const double age = secondsBetween(exact_looks[place], now);
    return age < 0 || age > (kLapsOfExactLook - 1) * toSeconds(period);
  });
  std::ranges::sort(by_status);
}

}  // namespace sheaf
