#include "base/throttle.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

namespace sheaf {
namespace {

// A purse keeps what five ticks use, to last while more is on its way. That is all that can burst.
constexpr double kRemembered = 0.6;
constexpr double kReserve = 2;
// A walker's share of a window that the lead has not heard of yet.
constexpr auto kFirstShare = static_cast<uint64_t>(4 * WindowShare::kUnit);
// Reading the counters of hundreds of servers takes at most one part in so many of a walker's time.
constexpr int kPausePerReading = 10;

}  // namespace

void addCredit(Credit& sum, const Credit& more) {
  sum.resize(std::max(sum.size(), more.size()));
  for (Meter meter = 0; meter < more.size(); ++meter) sum[meter] += more[meter];
}

void Throttle::cap(bool requests, bool bytes) {
  if (requests == requests_ && bytes == bytes_) return;
  requests_ = requests;
  bytes_ = bytes;
  granted_.notifyAll();
}

Throttle::Purse& Throttle::purse(Meter meter) {
  while (purses_.size() <= meter) purses_.emplace_back();
  return purses_[meter];
}

uint64_t Throttle::pay(Meter meter, uint64_t least, uint64_t most) {
  Purse& from = purse(meter);
  from.awaited += most;
  const absl::Cleanup leave = [&] { from.awaited -= most; };
  if (!from.asked) needed_.notifyAll();
  const Budget::Lease turn = from.turn.take();
  granted_.await([&] { return !caps(meter) || std::cmp_greater_equal(from.balance, least); });
  if (!caps(meter)) return most;
  const uint64_t paid = std::min<uint64_t>(most, from.balance);
  settle(meter, 0, paid);
  return paid;
}

void Throttle::takeAhead(Meter meter, uint64_t amount) {
  if (!caps(meter) || amount == 0) return;
  settle(meter, 0, amount);
  granted_.await([&] { return !caps(meter) || purse(meter).balance >= 0; });
}

void Throttle::settle(Meter meter, uint64_t paid, uint64_t used) {
  if (!caps(meter) || paid == used) return;
  Purse& from = purse(meter);
  const auto more = static_cast<int64_t>(used - paid);
  from.balance -= more;
  from.lately_used = std::max(from.lately_used + static_cast<double>(more), 0.0);
  if (more < 0) granted_.notifyAll();
  if (!from.asked) needed_.notifyAll();
}

bool Throttle::isIdle() const {
  return std::ranges::none_of(purses_,
                              [](const Purse& each) { return each.asked || each.awaited > 0 || each.balance != 0; });
}

bool Throttle::isNewlyNeeded() const {
  return std::ranges::any_of(purses_, [](const Purse& each) { return !each.asked && each.awaited > 0; });
}

CreditRequest Throttle::nextRequest() {
  needed_.await([this] { return !isIdle(); });
  const bool tick = !needed_.awaitFor(next_tick_ - now(), [this] { return isNewlyNeeded(); }) || now() >= next_tick_;
  if (tick) next_tick_ = now() + kCreditTick;
  CreditRequest request{Credit(purses_.size()), Credit(purses_.size())};
  for (Meter meter = 0; meter < purses_.size(); ++meter) {
    Purse& each = purses_[meter];
    const int64_t target = static_cast<int64_t>(each.awaited) + static_cast<int64_t>(kReserve * each.lately_used);
    if (!caps(meter)) {
      each.balance = 0;
    } else if (each.balance > target) {
      request.returned[meter] = std::exchange(each.balance, target) - target;
    } else {
      request.wanted[meter] = target - each.balance;
    }
    each.asked = target > 0 || each.balance != 0;
    if (tick) each.lately_used *= kRemembered;
  }
  return request;
}

void Throttle::grant(const Credit& credit) {
  if (credit.empty()) return;
  for (Meter meter = 0; meter < credit.size(); ++meter) purse(meter).balance += static_cast<int64_t>(credit[meter]);
  granted_.notifyAll();
  needed_.notifyAll();
}

std::optional<WindowShare> Throttle::shareOf(Meter meter) const {
  if (!shares_) return std::nullopt;
  return meter < shares_->size() ? (*shares_)[meter] : WindowShare{.requests = kFirstShare};
}

Window& Throttle::window(Meter meter) {
  while (windows_.size() <= meter) {
    const std::optional<WindowShare> share = shareOf(windows_.size());
    windows_.emplace_back().setShare(share);
  }
  return windows_[meter];
}

void Throttle::shareWindows(std::optional<std::vector<WindowShare>> shares) {
  shares_ = std::move(shares);
  if (!readsCounters()) counters_.reset();
  for (Meter meter = 0; meter < windows_.size(); ++meter) windows_[meter].setShare(shareOf(meter));
}

std::vector<Meter> Throttle::laggards() const {
  std::array<uint64_t, static_cast<size_t>(DelayKind::kCalls) + 1> widest{};
  const auto widestLike = [&](const Window& window) -> uint64_t& {
    return widest.at(static_cast<size_t>(window.kind()));
  };
  for (const Window& each : windows_) widestLike(each) = std::max(widestLike(each), each.width());
  std::vector<Meter> found;
  for (Meter meter = meterOfServer(0); meter < windows_.size(); ++meter) {
    if (windows_[meter].lagsBehind(widestLike(windows_[meter]))) found.push_back(meter);
  }
  return found;
}

std::vector<Meter> Throttle::stalled() const {
  std::vector<Meter> servers;
  std::optional<Duration> quickest;
  for (Meter meter = meterOfServer(0); meter < windows_.size(); ++meter) {
    if (windows_[meter].kind() == DelayKind::kData) continue;
    servers.push_back(meter);
    if (const auto time = windows_[meter].callTime()) quickest = std::min(quickest.value_or(*time), *time);
  }
  std::erase_if(servers, [&](Meter meter) { return !quickest || !windows_[meter].stalls(*quickest); });
  return servers;
}

void Throttle::readCounters() {
  const Instant began = now();
  const std::optional<ClientCounters> before = std::exchange(counters_, read_counters_());
  const Instant from = std::exchange(counters_read_at_, now());
  counters_due_at_ = began + std::min<Duration>(kPausePerReading * (counters_read_at_ - began), 1s);
  if (!before || before->metadata.size() != counters_->metadata.size()) return;
  const auto note = [&](Meter meter, DelayKind kind, const RoundTrips& old, const RoundTrips& latest) {
    // An administrator may clear them.
    if (latest.count > old.count && latest.time >= old.time)
      window(meter).noteCounted(kind, latest.count - old.count, latest.time - old.time, from, counters_read_at_);
  };
  note(kByteMeter, DelayKind::kData, before->data, counters_->data);
  for (size_t server = 0; server < before->metadata.size(); ++server) {
    note(meterOfServer(server), DelayKind::kMetadata, before->metadata[server], counters_->metadata[server]);
    note(meterOfServer(server), DelayKind::kData, before->data, counters_->data);
  }
}

// Counters are read as a slice ends, so that no reading is partly of a dip.
Duration Throttle::untilReport() const {
  if (!readsCounters()) return kWindowTick;
  return kWindowTick - (now().time_since_epoch() + shares_->front().clock_us * 1us) % kWindowTick;
}

std::vector<Delays> Throttle::takeDelays() {
  if (readsCounters() && now() >= counters_due_at_) readCounters();
  std::vector<Delays> delays;
  delays.reserve(windows_.size());
  for (Window& each : windows_) delays.push_back(each.takeDelays());
  while (!delays.empty() && delays.back().walkers == 0 && delays.back().slices.empty()) delays.pop_back();
  return delays;
}

}  // namespace sheaf
