#include "base/window.h"

#include <algorithm>
#include <cmath>

namespace sheaf {
namespace {

// A process counts as a user of a server for this long after a request.
constexpr Duration kInUse = 500ms;
// So that the sums cannot overflow.
constexpr Duration kLongestDelay = 30s;

double uniform() { return static_cast<double>(randomNumber() >> 11) * 0x1p-53; }

uint64_t leastKnown(uint64_t a, uint64_t b) { return a == 0 || b == 0 ? a + b : std::min(a, b); }

}  // namespace

void Delays::add(const Delays& more) {
  if (more.count > 0 && epoch != more.epoch) *this = {.epoch = more.epoch, .network = network, .walkers = walkers};
  count += more.count;
  sum += more.sum;
  sum_of_squares += more.sum_of_squares;
  network = leastKnown(network, more.network);
  held_back |= more.held_back;
}

void Window::setShare(const std::optional<WindowShare>& share) {
  if (share == share_) return;
  if (share && share->epoch != delays_.epoch) delays_ = {.epoch = share->epoch, .network = delays_.network};
  share_ = share;
  turn_ends_ = {};
  next_turn_won_ = false;
  freed_.notifyAll();
}

void Window::noteNetwork(Duration round_trip) {
  delays_.network = leastKnown(delays_.network, std::max<Duration>(round_trip, 0s) / 1us);
}

Delays Window::takeDelays() {
  delays_.walkers = share_ && (in_flight_ > 0 || now() - used_at_ < kInUse) ? 1 : 0;
  return std::exchange(delays_, {.epoch = delays_.epoch, .network = delays_.network});
}

void Window::drawTurn() {
  const Duration turn = share_->turn_us * 1us;
  double share = static_cast<double>(share_->requests) / WindowShare::kUnit / static_cast<double>(share_->piece);
  // The share was reckoned without this process, and a thousand others may be starting too.
  if (now() < counted_from_) share = std::min(share, 1.0);
  limit_ = share_->piece * (next_turn_won_ ? 1 : static_cast<size_t>(share + uniform()));
  turn_ends_ = now() + turn;
  next_turn_won_ = false;
  if (limit_ > 0) return;
  // Sleeps through all the turns that it would lose.
  const double lost_turns = std::floor(std::log1p(-uniform()) / std::log1p(-std::max(share, 1e-9)));
  const double most_turns = std::floor(toSeconds(kInUse / 2) / toSeconds(turn));
  next_turn_won_ = lost_turns < most_turns;
  turn_ends_ += turn * static_cast<int64_t>(next_turn_won_ ? lost_turns : std::max(most_turns - 1, 0.0));
}

size_t Window::awaitRoom(size_t wanted) {
  while (share_) {
    const Instant time = now();
    if (in_flight_ == 0 && time - used_at_ > kInUse) counted_from_ = time + 3 * kWindowTick;
    used_at_ = time;
    if (!share_->holds) break;
    if (time >= turn_ends_) drawTurn();
    if (!hasRoom(wanted)) held_at_ = time;
    delays_.held_back |= !hasRoom(wanted);
    if (hasRoom(std::min<size_t>(wanted, (share_->piece + 1) / 2))) return std::min(wanted, limit_ - in_flight_);
    freed_.waitFor(turn_ends_ - time);
  }
  return wanted;
}

bool Window::lagsBehind(const Window& other) const {
  constexpr uint64_t kFactor = 3;
  if (!holds() || now() - held_at_ > kInUse || other.used_at_ == Instant()) return false;
  return !other.holds() || other.share_->requests > kFactor * share_->requests;
}

void Window::noteAnswered(Duration delay) {
  noteLost(1);
  const uint64_t microseconds = std::clamp<Duration>(delay, 0s, kLongestDelay) / 1us;
  ++delays_.count;
  delays_.sum += microseconds;
  delays_.sum_of_squares += microseconds * microseconds;
}

void Window::noteLost(size_t count) {
  in_flight_ -= count;
  freed_.notifyOne();
}

}  // namespace sheaf
