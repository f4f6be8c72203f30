#include "engine/window_control.h"

#include <algorithm>
#include <cmath>

namespace sheaf {
namespace {

// By pace: the elasticity to aim for, and the *floor*, a delay that nobody notices.
struct Manner {
  double aim;
  double floor;
};
constexpr double kAim = 0.22;
constexpr double kFloor = 1e-3;
constexpr std::array<Manner, 5> kManners{
    {{kAim, kFloor / 10}, {kAim, kFloor}, {0.5, 2 * kFloor}, {0.8, 4 * kFloor}, {1, 0}}};
// Reads differ in size, and calls wait for this machine too. So their delays rise long before a server is full.
constexpr double kLeastAimOfUnevenWork = 0.5;
// Under the floor, a window grows for as long as the rate does. Under this part of it, it grows anyway, and fast.
constexpr double kLeastAimUnnoticed = 0.8;
constexpr double kFreeShare = 0.5;
// A server that can answer in half of the floor is full only with a queue, since processes take as long to wake, and
// gain by large batches. Its floor is so many times as high, and the free part of that half as large.
constexpr double kFloorsOfQuick = 4;

// A pair's *room* is how far its elasticity is below the aim. The window moves by a part of that, as a logarithm.
constexpr double kMostRoom = 0.8;
constexpr double kGain = 0.3;
constexpr double kMostGrowth = 0.25;
// After so many pairs in a row with room, twice that.
constexpr int kLongStreak = 4;
constexpr int kStreakForANewStart = 2;
// From pair to pair, the room strays by up to this much even on a quiet machine.
constexpr double kUsualNoise = 0.3;
// Up to this factor over the least delay, hardly a request has waited.
constexpr double kNoQueue = 1.1;
// The swing is to arrive at the servers by at least this part.
constexpr double kLeastReach = 0.2;

constexpr double kLeastWindow = 3;
constexpr double kLargestWindow = 1e7;
// Walkers that hold shares without using them would one day all use them at once. So a window grows to at most so many
// times what is in flight: unless the swing has shown room, and if it has.
constexpr double kMostUnusedUnproved = 2;
constexpr double kMostUnusedProved = 6;
// A cap is spread evenly by a window that only just lets it through.
constexpr double kWindowOverCap = 1.3;

// The *ceiling* is this wait beyond twice the least delay. It holds at any pace, and also if the swing shows nothing.
constexpr double kCeilingSeconds = 10e-3;
// So few requests make no queue worth the name.
constexpr double kLeastWindowAtCeiling = 32;
constexpr double kMostStepAtCeiling = 1.15;
// A greedy window grows by this part of a step in each tick, since a step shows only some ticks later.
constexpr double kGreedyGain = 0.25;
constexpr double kLeastDelaysInStall = 3;
// In a second.
constexpr double kRiseOfLeast = 1.1;

// A delay is too long at this factor over the usual one. That must last some ticks, or it was a stall.
constexpr double kTooLong = 1.3;
constexpr int kLastingTicks = 3;
constexpr int kCuttingTicks = 7;
constexpr double kQuickGrowth = 1.3;
constexpr double kHardestBrake = 0.4;

constexpr double kLeastAnswersInATick = 8;
constexpr double kLeastAnswersInAPhase = 16;
constexpr Duration kLongestReading = 200ms;
constexpr Duration kCountersLast = 2s;
constexpr Duration kCongestionMemory = 2s;

constexpr int64_t kLeastPhaseSlices = 8;
constexpr int64_t kMostPhaseSlices = 1024;
constexpr double kRoundTripsInPhase = 3;
constexpr double kRoundTripsInTurn = 8;
// A window goes to the walkers in about so many pieces. Smaller ones would make each request a packet of its own.
constexpr double kPieces = 8;
constexpr double kLargestPiece = 32;

constexpr std::array kAllKinds{DelayKind::kMetadata, DelayKind::kData, DelayKind::kCalls};
double usualFloor(Pace pace) { return kManners.at(static_cast<size_t>(pace)).floor; }
double freeDelay(Pace pace, double floor) { return kFreeShare * std::max(usualFloor(pace), floor / 2); }
size_t indexOf(DelayKind kind) { return static_cast<size_t>(kind); }
double swing() { return -std::log(kNarrowShare); }
void smooth(double& mean, double value, double steps) { mean += (value - mean) / steps; }

}  // namespace

Pace paceOf(const Limits& limits, Pace haste) {
  return limits.greed == Greed::kUsual ? haste : limits.greed == Greed::kGreedy ? Pace::kGreedy : Pace::kGentle;
}

double WindowControl::Sums::mean() const { return std::exp(log_sum / count / SliceSums::kUnit) / 1e6; }

double WindowControl::Dial::tolerance() const { return std::max(std::log(kTooLong), 3 * spread); }

void WindowControl::hear(const Delays& delays) {
  if (delays.walkers > 0) own_ = delays.own;
  is_used_ |= delays.walkers > 0;
  busy_ += static_cast<double>(delays.busy_us) / 1e6;
  if (delays.counters_every_us > 0)
    counters_every_ += (static_cast<int64_t>(delays.counters_every_us) * 1us - counters_every_) / 16;
  for (const SliceSums& each : delays.slices) {
    const Sums sums{static_cast<double>(each.count), static_cast<double>(each.log_sum)};
    dials_.at(indexOf(each.kind)).fresh.add(sums);
    const int64_t phase = each.slice / phase_slices_;
    // The start of a phase still has the queue of the one before.
    if (phase / 2 >= first_open_pair_ && each.slice % phase_slices_ >= phase_slices_ / 4)
      pairs_[phase / 2].sums.at(indexOf(each.kind))[isWidePhase(phase) ? 1 : 0].add(sums);
  }
}

// A call's time includes this machine's own queues, which hurt no user. So it steers only where no counters move.
bool WindowControl::steers(DelayKind kind) const {
  if (own_ != DelayKind::kCalls) return kind == own_;
  if (kind == DelayKind::kCalls) return !steers(DelayKind::kMetadata) && !steers(DelayKind::kData);
  const Dial& dial = dials_.at(indexOf(kind));
  return dial.delay > 0 && dials_[indexOf(own_)].read_at - dial.read_at < kCountersLast + 2 * counters_every_;
}

double WindowControl::floor() const {
  const double least = dials_[indexOf(steers(DelayKind::kMetadata) ? DelayKind::kMetadata : own_)].least;
  const double floor = usualFloor(terms_.pace);
  const bool is_quick = least > 0 && least < kFloor / 2 && terms_.pace != Pace::kGentle;
  return is_quick ? std::max(floor, kFloorsOfQuick * kFloor) : floor;
}

double WindowControl::aim(DelayKind kind) const {
  const double aim = kManners.at(static_cast<size_t>(terms_.pace)).aim;
  return kind == DelayKind::kMetadata ? aim : std::max(aim, kLeastAimOfUnevenWork);
}

bool WindowControl::mayGrow(double most_unused) const {
  const double used = std::max(in_flight_, rate_ * floor()) * static_cast<double>(terms_.walkers);
  return terms_.held_back > 0 && window_ * static_cast<double>(terms_.held_back) < most_unused * used;
}

// Whether there is news of a kind that steers.
bool WindowControl::readDials() {
  bool has_news = false;
  for (const DelayKind kind : kAllKinds) {
    Dial& dial = dials_.at(indexOf(kind));
    const Duration span = now() - dial.read_at;
    if (dial.fresh.count < (span < kLongestReading ? kLeastAnswersInATick : 1)) continue;
    const Sums fresh = std::exchange(dial.fresh, {});
    const double seconds = std::clamp(toSeconds(span), 1e-3, 1.0);
    if (kind == own_) {
      smooth(held_for_, busy_ / fresh.count, dial.delay > 0 ? 8 : 1);
      smooth(rate_, fresh.count / seconds, 2);
      smooth(in_flight_, std::exchange(busy_, 0) / seconds, 2);
    }
    dial.read_at = now();
    const double before = std::exchange(dial.delay, fresh.mean());
    if (before > 0) smooth(dial.spread, std::min(std::abs(std::log(dial.delay / before)), 1.0), starting_ ? 8 : 80);
    // A least that is too high would never show while the run fills the queue up to it.
    if (terms_.held_back == 0 && !is_open_) dial.least *= std::pow(kRiseOfLeast, seconds);
    dial.least = before > 0 ? std::min(dial.least, dial.delay) : dial.delay;
    if (dial.usual == 0) dial.usual = std::max(dial.delay, floor());
    has_news |= steers(kind);
  }
  return has_news;
}

void WindowControl::keepUnderCeiling() {
  double height = 0;
  for (const DelayKind kind : kAllKinds) {
    Dial& dial = dials_.at(indexOf(kind));
    if (kind != own_ && !steers(kind)) continue;
    const double ceiling = 2 * dial.least + kCeilingSeconds;
    if (dial.delay > ceiling && window_ <= kLeastWindowAtCeiling && !is_open_) dial.least = dial.delay / 2;
    height = std::max(height, dial.delay / ceiling);
  }
  // A queue stands, while a stall of the network passes.
  if (height <= 1) under_ceiling_at_ = now();
  // A greedy run's own queue makes the phases long, so it goes by the least delay. That of a call says too little.
  const bool by_least = terms_.pace == Pace::kGreedy && own_ != DelayKind::kCalls;
  const double stall =
      by_least ? kLeastDelaysInStall * dials_.at(indexOf(own_)).least : toSeconds(phase_slices_ * kWindowTick);
  if (height > 1 && toSeconds(now() - under_ceiling_at_) < stall) return;
  if (is_open_ && height < 2) return;
  // By Little's law. Unlike the delay, this is right while an old queue drains.
  const double fitting = std::max(in_flight_ / height, kLeastWindowAtCeiling);
  if (std::exchange(is_open_, false)) window_ = fitting;
  if (height > 0.5 && terms_.held_back > 0) congested_until_ = now() + kCongestionMemory;
  if (height > 1) {
    window_ = std::min(window_, std::max(fitting, window_ / std::min(height, kMostStepAtCeiling)));
  } else if (terms_.pace == Pace::kGreedy && terms_.held_back > 0) {
    window_ *= std::pow(std::min(1 / std::sqrt(height), kMostStepAtCeiling), kGreedyGain);
  }
}

void WindowControl::start() {
  double rise = 0;
  bool is_late = false;
  for (const DelayKind kind : kAllKinds) {
    Dial& dial = dials_.at(indexOf(kind));
    if (!steers(kind) || dial.delay == 0) continue;
    // The first calls are unlike the rest, so the least is soon forgotten.
    dial.usual = std::min(dial.usual * (terms_.held_back > 0 ? 1.02 : 1.15), std::max(dial.delay, floor()));
    rise = std::max(rise, dial.delay / dial.usual);
    is_late |= std::log(dial.delay / dial.usual) > dial.tolerance();
  }
  late_ = is_late ? late_ + 1 : 0;
  // What it does shows only some ticks and a round trip later.
  const double tick = toSeconds(kWindowTick);
  if (late_ == 0 && mayGrow(kMostUnusedUnproved)) window_ *= std::pow(kQuickGrowth, tick / (tick + held_for_));
  if (late_ < kLastingTicks) return;
  late_ = 0;
  starting_ = false;
  start_ended_at_ = window_;
  window_ *= std::clamp(1 / rise, kHardestBrake, kNarrowShare);
  for (Dial& dial : dials_) dial.usual = std::max(dial.delay, floor());
}

// For a surge of users, which cannot wait for the swing.
void WindowControl::brake() {
  double excess = 0;
  double longest = 0;
  for (const DelayKind kind : kAllKinds) {
    Dial& dial = dials_.at(indexOf(kind));
    if (!steers(kind) || dial.delay == 0) continue;
    const double rise = std::log(std::max(dial.delay, floor()) / dial.usual);
    excess = std::max(excess, rise - dial.tolerance());
    // One quick tick among slow ones says little.
    longest = std::max({longest, dial.delay, dial.usual > floor() * 1.02 ? dial.usual : 0});
    dial.usual *= std::exp(std::clamp(rise, -0.7, 0.7) / (late_ < kLastingTicks + kCuttingTicks ? 40 : 8));
  }
  brake_ = std::max(std::exp(-2 * excess), kHardestBrake);
  late_ = excess > 0 ? late_ + 1 : 0;
  // What lasts is taken into the window, but only once. If that does not help, the server itself has become slower.
  // Where the swing keeps finding room, it was the network that stalled.
  if (late_ >= kLastingTicks && late_ < kLastingTicks + kCuttingTicks && room_ < aim(DelayKind::kMetadata) / 2)
    window_ *= std::pow(brake_, 1.0 / kCuttingTicks);
  const double free = freeDelay(terms_.pace, floor());
  if (longest < free && mayGrow(kMostUnusedUnproved)) window_ *= std::min(std::sqrt(free / longest), kQuickGrowth);
}

// The part of the swing that has arrived at the server. What is in flight there is the rate times the delay. Beyond
// these bounds it was the work that came and went.
double WindowControl::reachBy(DelayKind kind, const Pair& pair) const {
  const auto& [few, many] = pair.sums.at(indexOf(own_));
  const auto& [narrow, wide] = pair.sums.at(indexOf(kind));
  return std::clamp(std::log(many.count / few.count * wide.mean() / narrow.mean()) / swing(), 0.0, 2.0);
}

bool WindowControl::hasNoQueue(DelayKind kind, const Pair& pair) const {
  const auto& [narrow, wide] = pair.sums.at(indexOf(kind));
  return wide.mean() < kNoQueue * dials_.at(indexOf(kind)).least;
}

// How far the elasticity is below the aim. With no swing at the server it is 0, so a window cannot run away.
std::optional<double> WindowControl::roomBy(DelayKind kind, const Pair& pair) const {
  const auto& [narrow, wide] = pair.sums.at(indexOf(kind));
  if (!steers(kind) || std::min(narrow.count, wide.count) < kLeastAnswersInAPhase / 2) return std::nullopt;
  if (kind != own_ && kind == DelayKind::kData && steers(DelayKind::kMetadata) && wide.mean() < floor())
    return std::nullopt;
  const double free = freeDelay(terms_.pace, floor());
  // With no queue, the phases differ only in what sorts of request they happen to have.
  const double slower =
      hasNoQueue(kind, pair) ? 0 : std::log(std::max(wide.mean(), free) / std::max(narrow.mean(), free));
  const bool is_unnoticed = std::sqrt(narrow.mean() * wide.mean()) < floor();
  const double aim = std::max(this->aim(kind), is_unnoticed ? kLeastAimUnnoticed : 0);
  return std::clamp(aim * reachBy(kind, pair) - slower / swing(), -kMostRoom, kMostRoom);
}

// It is chosen by its past, or noise would always find a bad one.
std::optional<std::pair<DelayKind, double>> WindowControl::worstOf(const Pair& pair) {
  std::optional<std::pair<DelayKind, double>> worst;
  double least = 0;
  for (const DelayKind kind : kAllKinds) {
    const std::optional<double> room = roomBy(kind, pair);
    if (!room) continue;
    double& past = dials_.at(indexOf(kind)).room;
    if (!worst || past < least) {
      worst = {kind, *room};
      least = past;
    }
    smooth(past, *room, 4);
  }
  return worst;
}

void WindowControl::judge(const Pair& pair) {
  const auto worst = worstOf(pair);
  if (!worst) return;
  auto [kind, room] = *worst;
  const auto& [narrow, wide] = pair.sums.at(indexOf(kind));
  if (!pair.held_back) {
    // Such a window tells nothing. If a queue has grown all the same, it must come to hold.
    if (narrow.mean() > std::max(floor(), kTooLong * dials_.at(indexOf(kind)).least))
      window_ = std::clamp(in_flight_, kNarrowShare * window_, window_);
    return;
  }
  smooth(noise_, std::abs(room - std::exchange(last_room_, room)), 12);
  smooth(room_, room, 4);
  smooth(reach_, reachBy(kind, pair), 4);
  // Where delays vary much by themselves, as on a crowded machine, chance must not wear the window down.
  // Under the floor the aim is too near to 1 for that.
  if (room_ > -kUsualNoise && wide.mean() > floor()) room += std::clamp(noise_ - kUsualNoise, 0.0, kUsualNoise);
  // A client that is full hides the swing, while many such may fill a server.
  if (kind != own_ && terms_.most_rate == 0 && narrow.mean() > floor())
    room -= std::clamp(kLeastReach - reach_, 0.0, kLeastReach) / 2;

  // An idle server has only as much room as the aim is high, so there the steps are made longer.
  const double aim = this->aim(kind);
  streak_ = room > aim / 2 ? streak_ + 1 : 0;
  const double haste = (room > 0 && room_ > aim * 2 / 3 ? 2.5 : 1) + std::max(streak_ - 2, 0);
  const double step = std::min(kGain * room * haste, (streak_ < kLongStreak ? 1 : 2) * kMostGrowth);
  if (step < 0 || mayGrow(room_ > aim / 2 ? kMostUnusedProved : kMostUnusedUnproved)) window_ *= std::exp(step);
  // No queue stands where the start saw one, so what ended it was a stall, or requests of a slower sort.
  if (streak_ >= kStreakForANewStart && window_ > start_ended_at_ && hasNoQueue(kind, pair))
    std::tie(starting_, late_, brake_) = std::tuple(true, 0, 1.0);
  if (room_ < aim / 2 && reach_ > 0.5) congested_until_ = now() + kCongestionMemory;
}

void WindowControl::judgeEndedPairs() {
  const Duration phase = phase_slices_ * kWindowTick;
  const int64_t present = terms_.time / phase / 2;
  if (terms_.held_back > 0) pairs_[present].held_back = true;
  first_open_pair_ = (terms_.time - terms_.lag) / phase / 2;
  std::erase_if(pairs_, [&](const auto& entry) {
    const auto& [number, pair] = entry;
    // A walker with a wrong clock may tell of any time.
    if (number >= first_open_pair_) return number > present + 1;
    if (starting_ || terms_.pace == Pace::kGreedy) return true;
    for (size_t i = 0; i < 2 * kKinds; ++i) gathered_.sums.at(i / 2).at(i % 2).add(pair.sums.at(i / 2).at(i % 2));
    gathered_.held_back |= pair.held_back;
    return true;
  });
  const auto& [few, many] = gathered_.sums.at(indexOf(own_));
  if (std::min(few.count, many.count) >= kLeastAnswersInAPhase) judge(std::exchange(gathered_, {}));
}

// Each change of these upsets the swing for a moment, so they follow loosely.
void WindowControl::fitTimes() {
  // Phases are powers of two, so that separate runs agree on them.
  const double needed = kRoundTripsInPhase * std::max(held_for_, toSeconds(counters_every_));
  const double phase = toSeconds(phase_slices_ * kWindowTick);
  const int64_t fitting = needed > phase ? 2 * phase_slices_ : needed < phase / 3 ? phase_slices_ / 2 : phase_slices_;
  if (fitting != phase_slices_ && fitting >= kLeastPhaseSlices && fitting <= kMostPhaseSlices) {
    phase_slices_ = fitting;
    pairs_.clear();
    first_open_pair_ = terms_.time / (phase_slices_ * kWindowTick) / 2 + 1;
  }
  const auto walkers = static_cast<double>(std::max<size_t>(terms_.walkers, 1));
  const double holders = std::min(window_ / static_cast<double>(share(terms_.walkers, 1).piece), walkers);
  const double turn = std::clamp(kRoundTripsInTurn * held_for_, 1e-3, 0.2);
  const double ring = std::clamp(turn * walkers / holders, 4e-3, toSeconds(kLongestRing));
  if (ring > 2 * toSeconds(ring_) || ring < toSeconds(ring_) / 2) ring_ = static_cast<int64_t>(ring * 1e6) * 1us;
}

void WindowControl::tick(const Terms& terms) {
  const bool was_greedy = std::exchange(terms_, terms).pace == Pace::kGreedy;
  const bool is_greedy = terms.pace == Pace::kGreedy;
  if (was_greedy && !is_greedy && is_open_) window_ = std::max(in_flight_, kLeastWindowAtCeiling);
  if (was_greedy != is_greedy) std::tie(is_open_, brake_) = std::pair(is_greedy, 1.0);
  if (terms.walkers == 0) {
    for (Dial& dial : dials_) dial.fresh = {};
    busy_ = 0;
  } else if (readDials()) {
    keepUnderCeiling();
    if (!is_greedy) starting_ ? start() : brake();
  }
  judgeEndedPairs();
  window_ = std::clamp(window_, kLeastWindow, kLargestWindow);
  fitTimes();
}

WindowShare WindowControl::share(size_t walkers, size_t all) const {
  if (is_open_) return {.holds = false};
  double window = window_ * brake_;
  if (terms_.most_rate > 0 && terms_.pace != Pace::kGreedy && own_ != DelayKind::kData)
    window = std::min(window, kWindowOverCap * static_cast<double>(terms_.most_rate) * std::max(held_for_, floor()));
  window = std::max(window, kLeastWindow);
  walkers = std::max<size_t>(walkers, 1);
  const auto each = [&](size_t of) {
    return static_cast<uint64_t>(window / static_cast<double>(of) * WindowShare::kUnit);
  };
  // A walker may have too little to send for a piece that is much larger than its share.
  const double largest = std::clamp(window_ / static_cast<double>(walkers), kLargestPiece / 2, kLargestPiece);
  const bool has_packets = own_ != DelayKind::kCalls && terms_.most_rate == 0;
  return {.requests = each(walkers),
          .piece = has_packets ? static_cast<uint64_t>(std::clamp(window_ / kPieces, 1.0, largest)) : 1,
          .ring_us = static_cast<uint64_t>(ring_ / 1us),
          .walkers = walkers,
          .phase_slices = terms_.pace == Pace::kGreedy ? 0 : static_cast<uint64_t>(phase_slices_),
          // All may start at once, but seldom do.
          .newcomers = each(std::max(walkers, all / 4))};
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
