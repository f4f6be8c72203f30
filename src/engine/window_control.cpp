#include "engine/window_control.h"

#include <algorithm>
#include <cmath>

namespace sheaf {
namespace {

constexpr uint64_t kLeastSamples = 32;
constexpr double kLeastWindow = 2;
constexpr double kLargestWindow = 1e7;
// The mean wait that the run may add: a share of the time of service, but at least what nobody notices.
constexpr double kAllowedShare = 0.3;
constexpr double kAllowedSeconds = 400e-6;
// A window goes to the walkers in about so many pieces. Smaller ones would make each request a packet of its own.
constexpr double kPieces = 6;
constexpr double kLargestPiece = 32;
// Probes go by the wall clock, so that separate runs hold back together.
constexpr int64_t kProbeSeconds = 5;
constexpr int kProbeDecisions = 3;
constexpr double kProbeShare = 0.25;
constexpr double kSuspectRise = 1.5;
constexpr double kMostUnusedWindow = 12;
constexpr double kMostJitter = 3;  // in round trips
constexpr double kJitterMemory = 0.7;
constexpr int kStrangeDecisions = 3;
constexpr double kStandardErrors = 3;
constexpr double kRoundTripsInTurn = 8;
// A cap is spread evenly by a window that only just lets it through.
constexpr double kWindowOverCap = 1.2;
constexpr Duration kCongestionMemory = 2s;

int64_t probePeriod() { return wallClock().seconds / kProbeSeconds; }

// The mean wait that a loose window allows beyond a quarter of the base delay, or twice the network's.
constexpr double kLooseSeconds = 10e-3;
// So few requests make no queue worth the name.
constexpr double kLeastLooseWindow = 32;
constexpr double kMostLooseGrowth = 1.15;
// In a second. A base that is too high would never show, since the run fills the queue up to it.
constexpr double kBaseMemory = 0.9;

WindowShare shareOf(double window, size_t walkers, double round_trip, uint64_t epoch) {
  const double each = window / static_cast<double>(std::max<size_t>(walkers, 1));
  return {.epoch = epoch,
          .requests = static_cast<uint64_t>(each * WindowShare::kUnit),
          .piece = static_cast<uint64_t>(std::clamp(window / kPieces, 1.0, kLargestPiece)),
          .turn_us = static_cast<uint64_t>(std::clamp(kRoundTripsInTurn * round_trip, 1e-3, 0.2) * 1e6)};
}

}  // namespace

void LooseWindow::hear(const Delays& delays) {
  if (delays.epoch == heard_.epoch) heard_.add(delays);
}

void LooseWindow::tick() {
  if (heard_.count < kLeastSamples) return;
  const Delays heard = std::exchange(heard_, {.network = heard_.network});
  const double seconds = std::max(toSeconds(now() - std::exchange(decided_at_, now())), 1e-3);
  const double delay = std::max(static_cast<double>(heard.sum) / static_cast<double>(heard.count), 1.0) / 1e6;
  const double network = static_cast<double>(heard.network) / 1e6;
  base_ = window_ == kLeastLooseWindow ? delay : std::min(base_ * std::pow(kBaseMemory, seconds), delay);
  const double aim = std::max(1.25 * base_, 3 * network) + kLooseSeconds;
  if (!window_ && delay < 2 * aim) return;
  if (heard.held_back && delay > aim / 2) congested_until_ = now() + kCongestionMemory;
  // By Little's law. Unlike the delay, the rate is right while an old queue drains.
  const double fitting = static_cast<double>(heard.count) / seconds * aim;
  double window = window_.value_or(fitting);
  if (delay > aim) {
    window = std::min(window, std::max(fitting, window * std::max(aim / delay, 1 / kMostLooseGrowth)));
  } else if (heard.held_back) {
    window *= std::min(std::sqrt(aim / delay), kMostLooseGrowth);
  }
  window_ = std::clamp(window, kLeastLooseWindow, kLargestWindow);
}

WindowShare LooseWindow::share(size_t walkers) const {
  return window_ ? shareOf(*window_, walkers, (base_ + kLooseSeconds) / 2, 0) : WindowShare{.holds = false};
}

void TightWindow::hear(const Delays& delays) {
  // Before its first share a walker has no epoch.
  if (delays.epoch == heard_.epoch) heard_.add(delays);
}

void TightWindow::tick(uint64_t most_rate) {
  if (heard_.count < kLeastSamples) return;
  const Delays heard = std::exchange(heard_, {.epoch = heard_.epoch, .network = heard_.network});
  const auto count = static_cast<double>(heard.count);
  const double mean = static_cast<double>(heard.sum) / count;
  const double variance = std::max(static_cast<double>(heard.sum_of_squares) / count - mean * mean, 0.0);
  const Estimate delay{std::max(mean, 1.0) / 1e6, std::sqrt(variance / count) / 1e6, std::sqrt(variance) / 1e6};
  // Walkers that are short of CPU hold their shares without using them, and would one day all use them at once.
  const double in_flight = static_cast<double>(heard.sum) / 1e6 / std::max(toSeconds(now() - decided_at_), 1e-3);
  decided_at_ = now();
  probes_left_ > 0 ? probe(delay) : adjust(delay, heard.held_back && window_ < kMostUnusedWindow * in_flight);
  if (most_rate > 0) window_ = std::min(window_, kWindowOverCap * static_cast<double>(most_rate) * quiet_.mean);
  window_ = std::clamp(window_, kLeastWindow, kLargestWindow);
}

// The queue drains during the first decision, and the lowest delay counts.
void TightWindow::probe(const Estimate& delay) {
  if (first_probe_ || delay.mean < quiet_.mean) quiet_ = delay;
  if (!first_probe_ || probes_left_ == 1) {
    // More than the network can explain is a queue.
    jitter_ = std::min(std::max(kJitterMemory * jitter_, delay.deviation), kMostJitter * network());
  }
  first_probe_ = false;
  probed_period_ = probePeriod();
  if (--probes_left_ > 0) return;
  ++heard_.epoch;
  // Either the server has become slower, or even the probe left a queue. Only a smaller window tells.
  if (earlier_quiet_ > 0 && quiet_.mean > kSuspectRise * earlier_quiet_ + jitter_ &&
      window_ > kLeastWindow / kProbeShare) {
    window_ *= 2 * kProbeShare;
    beginProbe();
  }
}

void TightWindow::adjust(const Estimate& delay, bool held_back) {
  if (delay.mean + kStandardErrors * delay.error < quiet_.mean) {
    if (delay.mean < 0.8 * quiet_.mean) probed_period_.reset();
    quiet_ = delay;
  }
  const double allowed = allowedWait();
  const double noise = kStandardErrors * std::hypot(quiet_.error, delay.error);
  double factor = std::min(std::sqrt((quiet_.mean + std::max(allowed, noise)) / delay.mean), 1.08);
  // One long delay may be a stall of a slow network, and says little.
  queued_ = factor < 1 ? queued_ + 1 : 0;
  if (queued_ > 0 && network() > kAllowedSeconds) factor = std::max({factor, 1.1 - 0.15 * queued_, 0.5});
  clear_ = delay.mean - quiet_.mean < std::max(allowed / 2, noise) ? clear_ + 1 : 0;
  if (clear_ > 0) {
    factor = starting_ ? 1.35 : std::max(factor, std::min(1 + 0.02 * clear_, 1.08));
  } else if (starting_) {
    factor = std::min(factor, 0.8);
    starting_ = false;
  }
  window_ *= held_back ? factor : std::min(factor, 1.0);
  if (held_back && clear_ == 0) congested_until_ = now() + kCongestionMemory;

  // The server itself may have become slower.
  strange_ = delay.mean < quiet_.mean + std::max(quiet_.mean, 2 * allowed) + noise ? 0 : strange_ + 1;
  if (strange_ >= kStrangeDecisions || probed_period_ != probePeriod()) beginProbe();
}

// A mount hides how much of a delay is the network's, so all of it may be.
double TightWindow::network() const {
  return heard_.network == 0 ? quiet_.mean : static_cast<double>(heard_.network) / 1e6;
}

// A queue that is shorter than the network's own delay and jitter cannot be told from them.
double TightWindow::allowedWait() const {
  return std::max({kAllowedShare * (quiet_.mean - network()), kAllowedSeconds, network() + jitter_});
}

void TightWindow::beginProbe() {
  earlier_quiet_ = quiet_.mean;
  probes_left_ = kProbeDecisions;
  first_probe_ = true;
  strange_ = clear_ = 0;
  ++heard_.epoch;
}

WindowShare TightWindow::share(size_t walkers) const {
  const double window = std::max(kLeastWindow, probes_left_ > 0 ? kProbeShare * window_ : window_);
  return shareOf(window, walkers, quiet_.mean, heard_.epoch);
}

void DelaySums::hear(std::vector<Delays>& last, std::vector<Delays> delays) {
  if (last.empty() && delays.empty()) return;
  sums_.resize(std::max(sums_.size(), delays.size()));
  for (Meter meter = 0; meter < last.size(); ++meter) sums_[meter].walkers -= last[meter].walkers;
  for (Meter meter = 0; meter < delays.size(); ++meter) {
    sums_[meter].add(delays[meter]);
    sums_[meter].walkers += delays[meter].walkers;
  }
  last = std::move(delays);
  news_ = true;
}

std::vector<Delays> DelaySums::take() {
  std::vector<Delays> sums = sums_;
  for (Delays& each : sums_) each = {.walkers = each.walkers};
  news_ = false;
  return sums;
}

}  // namespace sheaf
