#include "engine/window_control.h"

#include <algorithm>
#include <cmath>

namespace sheaf {
namespace {

// By pace: the run may add this part of what the slowest requests take. Or it may fill the *floor*, a delay that nobody
// notices. Quick servers need that, since processes take as long to wake as they to answer.
struct Manner {
  double part;
  double floor;
  // Across a network requests come in packets, which wait for each other long before the server is full. With a shorter
  // wait than this, a run leaves it idle for much of the time.
  double packets;
};
constexpr double kUsualPart = 0.14;
constexpr double kUsualFloor = 1e-3;
constexpr std::array<Manner, 4> kManners{
    {{kUsualPart, 0, 1.3e-3}, {kUsualPart, kUsualFloor, 2.3e-3}, {0.35, 2e-3, 4e-3}, {0.7, 4e-3, 8e-3}}};
// Reads differ in size, and calls wait for this machine too. So their delays rise long before a server is full.
constexpr double kLeastPartOfUnevenWork = 0.3;
// Packets are the larger the longer the way, up to about this one.
constexpr double kLongWay = 3e-3;
// A server's own time, up to which it is quick, and from which it is slow. Few requests go in a packet to a slow one.
constexpr std::pair kOwnTimes{250e-6, 600e-6};
// Beyond this factor over the base, a dip would not drain the queue.
constexpr double kMostOverBase = 1.8;

// In the time that a step takes to show, the window makes up this part of its room. All of these are logarithms.
constexpr double kGain = 0.6;
constexpr double kMostExcess = 0.7;
constexpr double kMostStep = 1.4;
// An idle server has no more room than a nearly full one. So a little room counts the more, the longer it lasts.
constexpr double kGainOfStride = 3;
constexpr double kLittleRoom = 0.2;
constexpr double kStrideLostByACut = 10;
// Where readings stray by more than this, the steps are shorter.
constexpr double kUsualSpread = 0.2;
constexpr double kUsualExcess = 0.1;
constexpr double kHardestBrake = 0.4;
// Only a dip tells a queue from a server that has become slower. So the window keeps this part until the next one.
constexpr double kDeepestCut = 0.35;
// In this time to 1/e, since a server may have become slower, or have new users.
constexpr Duration kPeakRateFades = 20s;
// Behind many users a queue drains slowly. So a dip raises the base by at most this, or by half of a longer cut.
constexpr double kMostRiseOfBase = 1.3;
// By what part of the window's fall the rate falls in a dip that still has a queue, and in one that surely has none.
constexpr std::pair kFallsOfRate{0.15, 0.55};

constexpr double kLeastWindow = 2;
constexpr double kLargestWindow = 1e7;
// So few requests make no queue as high as the ceiling.
constexpr double kLeastWindowAtCeiling = 32;
constexpr Duration kQueueDrains = 500ms;
constexpr double kRoundTripsToDrain = 3;
// Walkers that hold shares without using them would one day all use them at once. So a window grows to at most so many
// times what is in flight.
constexpr double kMostUnused = 4;
// A cap is spread evenly by a window that only just lets it through.
constexpr double kWindowOverCap = 1.3;
// Each new share is a message to every walker, so shares move in steps of this logarithm.
constexpr double kStepOfShares = 0.04;

constexpr Duration kCountersLast = 2s;
constexpr Duration kCongestionMemory = 2s;

constexpr int64_t kLeastDipSlices = 2;
constexpr int64_t kMostDipSlices = 1024;
constexpr double kRoundTripsInTurn = 8;
// A window goes to the walkers in about so many pieces. Smaller ones would make each request a packet of its own.
constexpr double kPieces = 8;
constexpr double kLargestPiece = 32;
constexpr double kStepsOfFilling = 4;

constexpr std::array kAllKinds{DelayKind::kMetadata, DelayKind::kData, DelayKind::kCalls};
void smooth(double& mean, double value, double steps) { mean += (value - mean) / steps; }
// From 0 to 1.
double placeIn(std::pair<double, double> range, double value) {
  return std::clamp((value - range.first) / (range.second - range.first), 0.0, 1.0);
}
double inSteps(double value) { return std::exp(kStepOfShares * std::round(std::log(value) / kStepOfShares)); }

}  // namespace

Pace paceOf(const Limits& limits, Pace haste) {
  return limits.greed == Greed::kUsual ? haste : limits.greed == Greed::kGreedy ? Pace::kGreedy : Pace::kGentle;
}

void WindowControl::hear(const Delays& delays, double weight) {
  if (delays.walkers > 0) own_ = delays.own;
  is_used_ |= delays.walkers > 0;
  least_.add(delays.least);
  busy_ += weight * static_cast<double>(delays.busy_us) / 1e6;
  if (delays.counters_every_us > 0)
    counters_every_ += (static_cast<int64_t>(delays.counters_every_us) * 1us - counters_every_) / 16;
  for (const SliceSums& each : delays.slices) {
    if (each.kind == DelayKind::kWay) {
      way_.hear(each, weight);
      continue;
    }
    if (each.kind == own_) answers_ += weight * static_cast<double>(each.count);
    const int64_t dip = nextDip(each.slice, dip_slices_);
    if (terms_.pace == Pace::kGreedy || each.slice < dip) {
      gauge(each.kind).hear(each, weight);
    } else if (dip == dip_ && each.slice >= dip + dip_slices_ / 2) {
      gauge(each.kind).hearOfDip(each, weight);
    }
  }
}

// A call's time includes this machine's own queues, which hurt no user. So it steers only where no counters move.
bool WindowControl::steers(DelayKind kind) const {
  if (!gauge(kind).hasRead()) return false;
  if (own_ != DelayKind::kCalls) return kind == own_;
  if (kind == DelayKind::kCalls) return !steers(DelayKind::kMetadata) && !steers(DelayKind::kData);
  return gauge(own_).readAt() - gauge(kind).readAt() < kCountersLast + 2 * counters_every_;
}

WindowControl::Bases WindowControl::typicalBases(std::span<const WindowControl> windows) {
  Bases typical{};
  for (const DelayKind kind : kAllKinds) {
    std::vector<double> bases;
    for (const WindowControl& each : windows)
      if (each.terms_.walkers > 0 && each.steers(kind)) bases.push_back(each.gauge(kind).base());
    std::ranges::sort(bases);
    if (!bases.empty()) typical.at(static_cast<size_t>(kind)) = bases[(bases.size() - 1) / 2];
  }
  return typical;
}

double WindowControl::baseOf(DelayKind kind) const {
  return std::max(gauge(kind).base(), terms_.typical.at(static_cast<size_t>(kind)));
}

// The wait that a pace other than the greedy one may add, however near the server is.
double WindowControl::shortWait(DelayKind kind) const {
  const Manner& manner = kManners.at(static_cast<size_t>(terms_.pace));
  const double part = kind == DelayKind::kMetadata ? manner.part : std::max(manner.part, kLeastPartOfUnevenWork);
  return std::max(baseOf(kind) * std::min(part * gauge(kind).tail(), kMostOverBase - 1), manner.floor - baseOf(kind));
}

// What is left of the least request without the way, in seconds.
double WindowControl::ownTime() const {
  return static_cast<double>(least_.request_us - std::min(least_.way_us, least_.request_us)) / 1e6;
}

// The way as it is now, and a wait that does not grow with it beyond the noise of its timing.
double WindowControl::aimByWay() const {
  const Manner& manner = kManners.at(static_cast<size_t>(terms_.pace));
  const double way = way_.usual();
  const double for_noise = (way + ownTime()) * (1 + std::min(manner.part * way_.tail(), kMostOverBase - 1));
  return std::max({way + manner.packets * std::min(way / kLongWay, 1.0), for_noise, manner.floor});
}

// The delay that such a pace allows.
double WindowControl::aimOf(DelayKind kind) const {
  const double by_dips = baseOf(kind) + shortWait(kind);
  if (kind != own_ || !way_.hasRead() || !least_.isFar()) return by_dips;
  return std::lerp(aimByWay(), by_dips, placeIn(kOwnTimes, ownTime()));
}

// The *room* is by how much the delay may yet grow, as a logarithm. Calls that do not steer still have their ceiling.
double WindowControl::roomOf(DelayKind kind) const {
  double most = gauge(kind).ceiling();
  if (terms_.pace != Pace::kGreedy && steers(kind)) most = std::min(most, aimOf(kind));
  return std::log(most / gauge(kind).latest());
}

// The server has lately answered so many requests within the wait that the run may add. A smaller window would spare
// its users little, so a delay that lasts has another cause.
double WindowControl::harmlessWindow(DelayKind kind) const {
  return terms_.pace != Pace::kGreedy && steers(kind) ? peak_rate_ * shortWait(kind) : 0;
}

// The run asks so little of the server that it cannot be the cause of a delay, and the window is kept for later.
bool WindowControl::isIdle() const { return kMostUnused * in_flight_ < window_ && in_flight_ < harmlessWindow(own_); }

// Far more than the window is in flight while walkers still go by their first shares. A new lead first hears of the
// last one's queue, and would take that for the least delay.
bool WindowControl::mayGrow() const {
  if (toSeconds(now() - first_read_at_ - terms_.lag) < kRoundTripsToDrain * held_for_) return false;
  const double used = std::max(in_flight_, rate_ * kUsualFloor) * static_cast<double>(terms_.walkers);
  return terms_.held_back > 0 && window_ * static_cast<double>(terms_.held_back) < kMostUnused * used &&
         in_flight_ < 2 * window_;
}

// Whether there is news of a kind that steers.
bool WindowControl::readGauges() {
  if (std::max(window_, in_flight_ / 2) > kLeastWindowAtCeiling) was_wide_at_ = now();
  way_.read();
  bool has_news = false;
  for (const DelayKind kind : kAllKinds) {
    DelayGauge& of = gauge(kind);
    const bool is_first = !of.hasRead();
    const std::optional<double> seconds = of.read();
    if (!seconds) continue;
    if (kind == own_) {
      if (is_first) first_read_at_ = now();
      smooth(held_for_, busy_ / std::max(answers_, 1.0), is_first ? 1 : 8);
      smooth(rate_, std::exchange(answers_, 0) / *seconds, 4);
      if (!isIdle()) peak_rate_ *= std::exp(-*seconds / toSeconds(kPeakRateFades));
      peak_rate_ = std::max(peak_rate_, rate_);
      smooth(in_flight_, std::exchange(busy_, 0) / *seconds, 4);
    }
    // A least that is too high would never show while the run fills the queue up to it.
    if (terms_.held_back == 0) of.raiseLeast(*seconds);
    now() - was_wide_at_ > kQueueDrains ? of.acceptDelay() : of.doubtDelay(*seconds);
    smooth(rooms_.at(static_cast<size_t>(kind)), roomOf(kind), is_first ? 1 : 8);
    has_news |= steers(kind);
  }
  return has_news;
}

// Far above the ceiling, steps would take too long to show.
void WindowControl::cutLongQueue() {
  for (const DelayKind kind : kAllKinds) {
    const double height = gauge(kind).usual() / gauge(kind).ceiling();
    if (height < 2 || (kind != own_ && !steers(kind))) continue;
    const double fitting = std::max(in_flight_ / height, kLeastWindowAtCeiling);  // by Little's law
    window_ = std::min(window_, fitting);
  }
}

void WindowControl::steer() {
  std::optional<DelayKind> worst;
  double excess = 0;
  const auto past = [this](DelayKind kind) { return rooms_.at(static_cast<size_t>(kind)); };
  for (const DelayKind kind : kAllKinds) {
    if (kind == own_ ? !gauge(kind).hasRead() : !steers(kind)) continue;
    // It is chosen by its past, or noise would always find a bad one.
    if (!worst || past(kind) < past(*worst)) worst = kind;
    excess = std::max(excess, -roomOf(kind) - kUsualExcess - 2 * gauge(kind).spread());
  }
  if (!worst) return;
  // A surge of users cannot wait for the steps.
  brake_ = std::max(std::exp(-2 * excess), kHardestBrake);

  const double room = std::max(roomOf(*worst), -kMostExcess);
  // In a lull, the few walkers that still wait would win wide shares for all.
  const double held = static_cast<double>(terms_.held_back) / static_cast<double>(terms_.walkers);
  const double haste = kGainOfStride * stride_ * held * std::clamp(room, 0.0, kLittleRoom);
  const double gain = kGain / std::hypot(1, gauge(*worst).spread() / kUsualSpread);
  const double seconds = toSeconds(now() - std::exchange(steered_at_, now()));
  const double lags = std::min(seconds / (toSeconds(terms_.lag) + held_for_), 1.0);
  const double step = std::min(gain * (room + haste), kMostStep) * lags;
  if (step < 0 && !isIdle()) {
    window_ = std::max(window_ * std::exp(step), std::min(window_, std::max(deepest_cut_, harmlessWindow(*worst))));
    stride_ = std::max(stride_ + kStrideLostByACut * step, 0.0);
  } else if (step > 0 && mayGrow()) {
    window_ *= std::exp(step);
    stride_ = std::min(stride_ + step, kLongestStride);
  }
  if (past(*worst) > 0) uncut_window_ = std::min(window_, kMostUnused * in_flight_);
  if (terms_.held_back > 0 && past(*worst) < kUsualPart / 2) congested_until_ = now() + kCongestionMemory;
}

void WindowControl::endDip() {
  const int64_t next = nextDip((terms_.time - terms_.lag) / kWindowTick, dip_slices_);
  if (std::exchange(dip_, next) == next) return;
  const double rate = gauge(own_).answersInDip() / toSeconds(dip_slices_ * kWindowTick / 2);
  const double fall = rate > 0 ? std::log(rate_ / rate) / -std::log(kDipShare) : 1;
  const double drained = placeIn(kFallsOfRate, fall);
  const double most_rise = std::max(kMostRiseOfBase, uncut_window_ / window_ / 2);
  for (DelayGauge& each : gauges_) each.endDip(drained, most_rise);
  if (rate > 0 && !isIdle()) deepest_cut_ = kDeepestCut * std::min(in_flight_, window_);
}

// Each change of these upsets the dips for a moment, so they follow loosely.
void WindowControl::fitTimes() {
  // Half of the places must come free, and then a request must make its way. Lengths are powers of two, so that
  // separate runs agree on them.
  const double delay = gauge(steers(DelayKind::kMetadata) ? DelayKind::kMetadata : own_).usual();
  const double needed = std::max(held_for_ + 2 * delay, 1.5 * toSeconds(counters_every_));
  const double length = toSeconds(dip_slices_ * kWindowTick);
  const int64_t fitting = needed > length ? 2 * dip_slices_ : needed < length / 2.5 ? dip_slices_ / 2 : dip_slices_;
  if (fitting != dip_slices_ && fitting >= kLeastDipSlices && fitting <= kMostDipSlices) {
    dip_slices_ = fitting;
    for (DelayGauge& each : gauges_) each.dropDip();
  }
  const auto walkers = static_cast<double>(std::max<size_t>(terms_.walkers, 1));
  const double holders = std::min(window_ / static_cast<double>(share(terms_.walkers, 1).piece), walkers);
  const double turn = std::clamp(kRoundTripsInTurn * held_for_, 1e-3, 0.2);
  const double ring = std::clamp(turn * walkers / holders, 4e-3, toSeconds(kLongestRing));
  if (ring > 2 * toSeconds(ring_) || ring < toSeconds(ring_) / 2) ring_ = static_cast<int64_t>(ring * 1e6) * 1us;
}

void WindowControl::tick(const Terms& terms) {
  terms_ = terms;
  if (terms.walkers == 0) {
    for (DelayGauge& each : gauges_) each.dropFresh();
    way_.dropFresh();
    busy_ = answers_ = 0;
  } else if (readGauges()) {
    cutLongQueue();
    steer();
  }
  endDip();
  if (terms.pace == Pace::kGreedy) deepest_cut_ = kLeastWindowAtCeiling;
  window_ = std::clamp(window_, kLeastWindow, kLargestWindow);
  fitTimes();
}

WindowShare WindowControl::share(size_t walkers, size_t all, double weight) const {
  double window = window_ * brake_;
  if (terms_.most_rate > 0 && terms_.pace != Pace::kGreedy && own_ != DelayKind::kData)
    window =
        std::min(window, kWindowOverCap * static_cast<double>(terms_.most_rate) * std::max(held_for_, kUsualFloor));
  window = std::max(inSteps(window), kLeastWindow);
  walkers = std::max<size_t>(walkers, 1);
  const auto each = [&](double of) { return static_cast<uint64_t>(window / of * WindowShare::kUnit); };
  // A walker may have too little to send for a piece that is much larger than its share, while others wait for turns.
  const double largest = std::clamp(window / static_cast<double>(walkers), kLargestPiece / 2, kLargestPiece);
  const double filled = std::min(std::ceil(kStepsOfFilling * 1.5 * in_flight_ / window) / kStepsOfFilling, 1.0);
  const double piece = std::max(std::min(window / kPieces, largest) * filled, 1.0);
  const bool has_packets = own_ != DelayKind::kCalls && terms_.most_rate == 0;
  return {.requests = each(static_cast<double>(walkers) * inSteps(weight)),
          .piece = has_packets ? static_cast<uint64_t>(piece) : 1,
          .ring_us = static_cast<uint64_t>(ring_ / 1us),
          .walkers = walkers,
          .dip_slices = terms_.pace == Pace::kGreedy ? 0 : static_cast<uint64_t>(dip_slices_),
          // All may start at once, but seldom do.
          .newcomers = each(static_cast<double>(std::max(walkers, all / 4)))};
}

void DelaySums::hear(std::vector<Delays>& last, std::vector<Delays> delays) {
  if (last.empty() && delays.empty()) return;
  sums_.resize(std::max(sums_.size(), delays.size()));
  for (Meter meter = 0; meter < last.size(); ++meter) {
    sums_[meter].walkers -= last[meter].walkers;
    sums_[meter].held_back -= last[meter].held_back;
  }
  for (Meter meter = 0; meter < delays.size(); ++meter) {
    sums_[meter].add(delays[meter]);
    sums_[meter].walkers += delays[meter].walkers;
    sums_[meter].held_back += delays[meter].held_back;
  }
  last = std::move(delays);
  news_ = true;
}

std::vector<Delays> DelaySums::take() {
  std::vector<Delays> sums = sums_;
  for (Delays& each : sums_) each = {.own = each.own, .walkers = each.walkers, .held_back = each.held_back};
  news_ = false;
  return sums;
}

}  // namespace sheaf
