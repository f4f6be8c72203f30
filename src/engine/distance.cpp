#include "engine/distance.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace sheaf {
namespace {

constexpr double kReports = 8;
// Machines on one network differ by less, and so do the mixes of their requests.
constexpr double kMostAlike = 3;

}  // namespace

double Distance::nearest(std::span<const Distance> users) {
  double least = std::numeric_limits<double>::infinity();
  for (const Distance& each : users) {
    if (each.reports_ == kReports) least = std::min(least, each.log_);
  }
  return least;
}

void Distance::hear(const Delays& delays) {
  // A cache answers many calls, so only a mount's counters tell its distance.
  const DelayKind kind = delays.own == DelayKind::kCalls ? DelayKind::kMetadata : delays.own;
  double count = 0;
  double logs = 0;
  for (const SliceSums& each : delays.slices) {
    if (each.kind != kind) continue;
    count += static_cast<double>(each.count);
    logs += static_cast<double>(each.log_sum) / SliceSums::kUnit;
  }
  if (count == 0) return;
  reports_ = std::min(reports_ + 1, kReports);
  log_ += (logs / count - log_) / reports_;
}

double Distance::weight(double nearest) const {
  return reports_ == 0 ? 1 : std::min(kMostAlike * std::exp(nearest - log_), 1.0);
}

}  // namespace sheaf
