#include "engine/delay_gauge.h"

#include <algorithm>
#include <cmath>

namespace sheaf {
namespace {

constexpr double kLeastAnswersInAReading = 8;
constexpr Duration kLongestReading = 200ms;
// Over how many readings each mean goes.
constexpr double kUsualReadings = 4;
constexpr double kLastingReadings = 32;
constexpr double kNoiseReadings = 50;
constexpr double kLeastNoiseReadings = 8;

// The 99th percentile lies so many standard deviations above the mean.
constexpr double kDeviationsOfTail = 2.3;
// The ceiling is this wait beyond twice the least delay.
constexpr double kCeilingSeconds = 10e-3;
// In a second.
constexpr double kRiseOfLeast = 1.1;
// From dip to dip the base moves by about this logarithm, and by this part of what the dip shows.
constexpr double kDriftOfBase = 0.1;
constexpr double kPartOfSurprise = 1.0 / 3;

}  // namespace

void DelayGauge::Sums::add(const SliceSums& more, double weight) {
  count += weight * static_cast<double>(more.count);
  logs += weight * static_cast<double>(more.log_sum) / SliceSums::kUnit;
  squares += weight * static_cast<double>(more.square_sum) / SliceSums::kUnit;
}

double DelayGauge::Sums::mean() const { return std::exp(logs / count) / 1e6; }

double DelayGauge::Sums::deviation() const {
  return std::sqrt(std::max(squares / count - std::pow(logs / count, 2), 0.0));
}

std::optional<double> DelayGauge::read() {
  const Duration span = now() - read_at_;
  if (fresh_.count < (span < kLongestReading ? kLeastAnswersInAReading : 1)) return std::nullopt;
  read_at_ = now();
  const Sums fresh = std::exchange(fresh_, {});
  latest_ = fresh.mean();
  if (++readings_ == 1) usual_ = lasting_ = least_ = base_ = latest_;
  jitter_ += (fresh.deviation() - jitter_) / std::min(readings_, kNoiseReadings);
  const double stray = std::min(std::abs(std::log(latest_ / usual_)), 1.0);
  spread_ += (stray - spread_) / std::clamp(readings_, kLeastNoiseReadings, kNoiseReadings);
  usual_ *= std::pow(latest_ / usual_, 1 / kUsualReadings);
  lasting_ *= std::pow(latest_ / lasting_, 1 / std::min(readings_, kLastingReadings));
  least_ = std::min(least_, latest_);
  accepted_ = std::min(accepted_, lasting_ / 2);
  if (dips_ == 0) base_ = std::min(base_, usual_);
  return std::clamp(toSeconds(span), 1e-3, 1.0);
}

void DelayGauge::endDip(double drained, double most_rise) {
  const Sums dip = std::exchange(dip_, {});
  if (dip.count == 0 || !hasRead()) return;
  // A dip that is much slower than the time around it has met a stall.
  const double change = std::log(std::min(dip.mean(), usual_ * std::exp(2 * spread_)) / base_);
  // It counts for as much as the base may have moved, against what chance can explain: a Kalman filter's gain.
  const double moved = std::pow(kDriftOfBase, 2) + std::pow(kPartOfSurprise * change, 2);
  const double chance = std::pow(spread_, 2) + std::pow(jitter_, 2) / dip.count;
  const double weight = std::max(moved / (moved + chance), 1 / ++dips_);
  // A dip that still had a queue shows only that the base is no higher.
  const double factor = std::exp(change * weight * (change > 0 ? drained : 1));
  base_ *= dips_ > 1 ? std::min(factor, most_rise) : factor;
}

void DelayGauge::raiseLeast(double seconds) { least_ *= std::pow(kRiseOfLeast, seconds); }

void DelayGauge::acceptDelay() { accepted_ = std::max(accepted_, std::min(latest_, lasting_) / 2); }

void DelayGauge::doubtDelay(double seconds) { accepted_ /= std::pow(kRiseOfLeast, seconds); }

double DelayGauge::tail() const { return std::exp(kDeviationsOfTail * std::hypot(jitter_, spread_)); }

// A queue that stands delays the quick requests too, so it is they that count: one deviation below the mean.
double DelayGauge::ceiling() const {
  return (2 * std::max(least_, accepted_) + kCeilingSeconds) * std::exp(std::hypot(jitter_, spread_));
}

}  // namespace sheaf
