#include "base/window.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <ranges>

namespace sheaf {
namespace {

// A process counts as a user of a server for this long after a request, and as held back for this long after a wait.
constexpr Duration kInUse = 250ms;
constexpr Duration kJustHeld = 60ms;
constexpr Duration kLeastPatience = 500ms;

}  // namespace

// Which of the two comes first is drawn, so that nothing periodic is taken for the run's doing.
bool isWidePhase(int64_t phase) {
  const int64_t pair = phase / 2;
  return (XXH3_64bits(&pair, sizeof pair) + phase) % 2 != 0;
}

double WindowShare::swingAt(Duration time) const {
  return phase_slices == 0 || isWidePhase(time / (static_cast<int64_t>(phase_slices) * kWindowTick)) ? 1 : kNarrowShare;
}

void Delays::add(const SliceSums& more) {
  for (SliceSums& each : slices | std::views::reverse) {
    if (each.slice != more.slice || each.kind != more.kind) continue;
    each.count += more.count;
    each.log_sum += more.log_sum;
    return;
  }
  slices.push_back(more);
}

void Delays::add(const Delays& more) {
  if (more.walkers > 0) own = more.own;
  for (const SliceSums& each : more.slices) add(each);
  busy_us += more.busy_us;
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
  return std::exchange(delays_, {.own = delays_.own});
}

// Those are overdue that have been out for one or two such spans. A pair of phases is many round trips long.
void Window::findOverdue(Instant time) {
  if (time - last_look_ <
      std::max<Duration>(kLeastPatience, 2 * static_cast<int64_t>(share_->phase_slices) * kWindowTick))
    return;
  look_before_ = std::exchange(last_look_, time);
  overdue_ += aging_;
  aging_ = in_flight_ - overdue_;
}

void Window::takeTurn(Instant time) {
  // A process that wakes too late for its turn has it now.
  const Instant due = limit_ == 0 && waiting_ > 0 ? std::max(turn_ends_, time - kLeastPatience) : time;
  const Duration clock = leadsTime(due);
  const Duration ring = share_->ring_us * 1us;
  const Duration phase = share_->phase_slices * kWindowTick;
  double pieces = static_cast<double>(share_->requests) / WindowShare::kUnit / static_cast<double>(share_->piece);
  pieces *= share_->swingAt(clock);
  const auto turn = std::chrono::duration_cast<Duration>(ring * (pieces - std::floor(pieces)));
  const Duration offset = ring * static_cast<int64_t>(share_->rank) / static_cast<int64_t>(share_->walkers);
  const Duration place = (clock + offset) % ring;
  limit_ = share_->piece * (static_cast<size_t>(pieces) + (place < turn ? 1 : 0));
  const Duration length = std::min((place < turn ? turn : ring) - place, phase > 0s ? phase - clock % phase : ring);
  turn_ends_ = (limit_ > 0 ? time : due) + length;
}

size_t Window::awaitRoom(size_t wanted) {
  used_at_ = now();
  if (!holds()) return wanted;
  if (waiting_ == 0 && used_at_ >= turn_ends_) takeTurn(used_at_);
  if (waiting_ == 0 && hasRoom(wanted)) return wanted;
  ++waiting_;
  const absl::Cleanup leave = [this] {
    --waiting_;
    held_at_ = used_at_ = now();
  };
  const Budget::Lease first = queue_.take();
  while (holds()) {
    const Instant time = now();
    findOverdue(time);
    while (time >= turn_ends_) takeTurn(time);
    if (hasRoom(std::min<size_t>(wanted, (share_->piece + 1) / 2))) return std::min(wanted, limit_ - counted());
    freed_.waitFor(turn_ends_ - time);
  }
  return wanted;
}

bool Window::lagsBehind(const Window& other) const {
  constexpr uint64_t kFactor = 3;
  if (!holds() || (waiting_ == 0 && now() - held_at_ > kInUse)) return false;
  if (other.used_at_ == Instant() || other.delays_.own != delays_.own) return false;
  return !other.holds() || other.share_->requests > kFactor * share_->requests;
}

void Window::note(DelayKind kind, uint64_t count, double microseconds, Instant time) {
  const auto log = static_cast<int64_t>(std::log(std::max(microseconds, 1.0)) * SliceSums::kUnit);
  delays_.add(SliceSums{kind, leadsTime(time) / kWindowTick, count, log * static_cast<int64_t>(count)});
}

void Window::noteAnswered(Instant sent, Instant heard, Duration delay, double weight) {
  size_t& of_its_age = sent < look_before_ ? overdue_ : aging_;
  if (sent < last_look_ && of_its_age > 0) --of_its_age;
  noteLost(1);
  if (!share_) return;
  delays_.busy_us += (heard - sent) / 1us;
  note(delays_.own, 1, toSeconds(delay) * 1e6 / weight, delays_.own == DelayKind::kCalls ? heard : sent + delay);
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
