#include "base/window.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/trace.h"

namespace sheaf {
namespace {

// A process counts as a user of a server for this long after a request, and as held back for this long after a wait.
constexpr Duration kInUse = 250ms;
constexpr Duration kJustHeld = 60ms;
constexpr Duration kLeastPatience = 500ms;
// A cycle is as long as so many dips.
constexpr int64_t kDipsInCycle = 10;
// Of all the walkers that use a server, together.
constexpr uint64_t kSoundingsInATick = 5;
constexpr double kLeastPartOfFarWay = 0.6;
constexpr uint64_t kLeastFarWayUs = 250;

uint64_t wholeMicroseconds(Duration span) { return std::max<int64_t>(span / 1us, 0); }

}  // namespace

// Each cycle has one. Its end is drawn, so that nothing periodic is taken for the run's doing. Separate runs draw the
// same ends, even if some have longer dips.
int64_t nextDip(int64_t slice, int64_t dip_slices) {
  const int64_t cycle = kDipsInCycle * dip_slices;
  for (int64_t last = (slice / cycle + 1) * cycle;; last += cycle) {
    const int64_t end = last - static_cast<int64_t>(XXH3_64bits(&last, sizeof last) % kDipsInCycle);
    if (end > slice) return end - dip_slices;
  }
}

double WindowShare::partAt(Duration time) const {
  const int64_t slice = time / kWindowTick;
  return dip_slices > 0 && slice >= nextDip(slice, static_cast<int64_t>(dip_slices)) ? kDipShare : 1;
}

Duration WindowShare::partLasts(Duration time) const {
  if (dip_slices == 0) return Duration::max();
  const auto length = static_cast<int64_t>(dip_slices);
  const int64_t dip = nextDip(time / kWindowTick, length);
  return (time < dip * kWindowTick ? dip : dip + length) * kWindowTick - time;
}

void LeastTrips::add(const LeastTrips& more) {
  const auto lower = [](uint64_t& own, uint64_t other) {
    if (other > 0 && (own == 0 || other < own)) own = other;
  };
  lower(way_us, more.way_us);
  lower(request_us, more.request_us);
}

bool LeastTrips::isFar() const {
  return way_us > kLeastFarWayUs && static_cast<double>(way_us) > kLeastPartOfFarWay * static_cast<double>(request_us);
}

void Delays::add(const SliceSums& more) {
  for (SliceSums& each : slices | std::views::reverse) {
    if (each.slice != more.slice || each.kind != more.kind) continue;
    each.count += more.count;
    each.log_sum += more.log_sum;
    each.square_sum += more.square_sum;
    return;
  }
  slices.push_back(more);
}

void Delays::add(const Delays& more) {
  if (more.walkers > 0) own = more.own;
  for (const SliceSums& each : more.slices) add(each);
  busy_us += more.busy_us;
  least.add(more.least);
  counters_every_us = std::max(counters_every_us, more.counters_every_us);
}

void Window::setShare(const std::optional<WindowShare>& share) {
  if (share == share_) return;
  share_ = share;
  turn_ends_ = std::min(turn_ends_, now());
  freed_.notifyAll();
}

Delays Window::takeDelays() {
  const Instant time = now();
  delays_.walkers = share_ && (in_flight_ + waiting_ > 0 || time - used_at_ < kInUse) ? 1 : 0;
  // To wait behind calls that hang is no wait for the window.
  const bool waits = waiting_ > 0 && overdue_ < kMostOverdue;
  delays_.held_back = share_ && (waits || (waiting_ == 0 && time - held_at_ < kJustHeld)) ? 1 : 0;
  return std::exchange(delays_, {.own = delays_.own, .least = delays_.least});
}

// Those are overdue that have been out for one or two such spans. A dip is longer than a round trip. Calls that only
// stand in a long queue must not make way, or their successors would keep it long.
void Window::findOverdue(Instant time) {
  const Duration dip = static_cast<int64_t>(share_->dip_slices) * kWindowTick;
  if (time - last_look_ < std::max<Duration>({kLeastPatience, 4 * dip, 4 * call_time_})) return;
  look_before_ = std::exchange(last_look_, time);
  overdue_ += aging_;
  aging_ = in_flight_ - overdue_;
}

void Window::takeTurn(Instant time) {
  // A process that wakes too late for its turn has it now.
  const Instant due = limit_ == 0 && waiting_ > 0 ? std::max(turn_ends_, time - kLeastPatience) : time;
  const Duration clock = leadsTime(due);
  const Duration ring = share_->ring_us * 1us;
  double pieces = static_cast<double>(share_->requests) / WindowShare::kUnit / static_cast<double>(share_->piece);
  pieces *= share_->partAt(clock);
  const auto turn = std::chrono::duration_cast<Duration>(ring * (pieces - std::floor(pieces)));
  const Duration offset = ring * static_cast<int64_t>(share_->rank) / static_cast<int64_t>(share_->walkers);
  const Duration place = (clock + offset) % ring;
  limit_ = share_->piece * (static_cast<size_t>(pieces) + (place < turn ? 1 : 0));
  const Duration length = std::min((place < turn ? turn : ring) - place, share_->partLasts(clock));
  turn_ends_ = (limit_ > 0 ? time : due) + length;
}

size_t Window::awaitRoom(size_t wanted) {
  used_at_ = now();
  if (!limited()) return wanted;
  if (waiting_ == 0 && used_at_ >= turn_ends_) takeTurn(used_at_);
  if (waiting_ == 0 && hasRoom(wanted)) return wanted;
  ++waiting_;
  const Traced traced(Activity::kWindow);
  const absl::Cleanup leave = [this] {
    --waiting_;
    held_at_ = used_at_ = now();
  };
  const Budget::Lease first = queue_.take();
  while (limited()) {
    const Instant time = now();
    findOverdue(time);
    while (time >= turn_ends_) takeTurn(time);
    if (hasRoom(std::min<size_t>(wanted, (share_->piece + 1) / 2))) return std::min(wanted, limit_ - counted());
    freed_.waitFor(turn_ends_ - time);
  }
  return wanted;
}

bool Window::lagsBehind(uint64_t width) const {
  constexpr uint64_t kFactor = 3;
  return limited() && width > kFactor * share_->requests && (waiting_ > 0 || now() - held_at_ <= kInUse);
}

bool Window::isSilent() const {
  constexpr Duration kSilence = 1s;
  return in_flight_ > 0 && now() - heard_at_ > std::max(kSilence, 4 * call_time_);
}

std::optional<Duration> Window::callTime() const {
  return call_time_ > 0s && !isSilent() ? std::optional(call_time_) : std::nullopt;
}

bool Window::stalls(Duration quickest) const {
  constexpr Duration kSlowCall = 100ms;
  constexpr int kFactor = 10;
  return limited() && (isSilent() || (waiting_ > 0 && call_time_ > std::max(kSlowCall, kFactor * quickest)));
}

void Window::note(DelayKind kind, uint64_t count, double microseconds, Instant time) {
  const double log = std::log(std::max(microseconds, 1.0));
  const auto times = [&](double each) { return count * static_cast<uint64_t>(each * SliceSums::kUnit); };
  delays_.add(SliceSums{kind, leadsTime(time) / kWindowTick, count, times(log), times(log * log)});
}

void Window::noteAnswered(Instant sent, Instant heard, Duration delay, double weight) {
  // One that left at the instant of a look may have been counted by it, and must not stay so.
  size_t& of_its_age = sent <= look_before_ ? overdue_ : aging_;
  if (sent <= last_look_ && of_its_age > 0) --of_its_age;
  noteLost(1);
  traceLatency(delays_.own == DelayKind::kData ? Activity::kDataRequest : Activity::kMetadataRequest, delay);
  heard_at_ = heard;
  call_time_ += (heard - sent - call_time_) / 8;
  if (!share_) return;
  ++unsounded_;
  delays_.busy_us += (heard - sent) / 1us;
  delays_.least.add({.request_us = wholeMicroseconds(delay)});
  note(delays_.own, 1, toSeconds(delay) * 1e6 / weight, delays_.own == DelayKind::kCalls ? heard : sent + delay);
}

void Window::awaitSounding() {
  const auto isDue = [this] {
    return share_ && unsounded_ > 0 && delays_.own == DelayKind::kMetadata && delays_.least.isFar();
  };
  // Among many walkers the pause is long, and a newcomer's share does not tell their number. So it is drawn in steps,
  // which also keeps soundings out of step with the requests.
  for (Duration mean = kWindowTick;; mean = isDue() ? kWindowTick : kInUse) {
    sleepFor(mean / 2 + Duration(randomNumber() % mean.count()));
    if (isDue() && randomNumber() % share_->walkers < kSoundingsInATick) return;
  }
}

void Window::noteWay(Duration round_trip) {
  delays_.least.add({.way_us = wholeMicroseconds(round_trip)});
  const uint64_t answers = std::exchange(unsounded_, 0);
  if (share_ && answers > 0) note(DelayKind::kWay, answers, toSeconds(round_trip) * 1e6, now());
}

void Window::noteLost(size_t count) {
  in_flight_ -= count;
  overdue_ = std::min(overdue_, in_flight_);
  aging_ = std::min(aging_, in_flight_ - overdue_);
  freed_.notifyOne();
}

void Window::noteCounted(DelayKind kind, uint64_t count, Duration sum, Instant from, Instant to) {
  if (!share_ || count == 0) return;
  note(kind, count, toSeconds(sum) * 1e6 / static_cast<double>(count), from + (to - from) / 2);
  delays_.counters_every_us = (to - from) / 1us;
}

}  // namespace sheaf
