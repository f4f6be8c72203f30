// Nothing changes while it is read. But a file that was written just before the snapshot may have been written again
// just after, within one tick of the clock, and then the next snapshot shows other bytes with the same times.

#include "source/versions/times.h"

namespace sheaf::posix {
namespace {

class FrozenVersions : public TimeVersions {
 public:
  FrozenVersions(const Volume& volume, Time made) : TimeVersions(volume), made_(made) {}

  Trust::Versions trust() const override { return Trust::Versions::kFrozen; }

  Version of(const Node& /*node*/, Status& status, Moment /*moment*/, std::optional<uint64_t> known) const override {
    Version version{.number = versionOf(status)};
    const Time ctime = timeOf(status.stx_ctime);
    const Duration age = ageOf(ctime, made_);
    version.settled = age > tickOf(ctime);
    if (!traits_.local && age < kWorstClockError) {
      // The server's clock had at least reached the latest ctime in the snapshot.
      Duration least = least_age_;
      while (age >= 0s && age < least && !least_age_.compare_exchange_weak(least, age)) continue;
      version.settled &= age - least > tickOf(ctime);
    }
    version.settled |= known == version.number;
    return version;
  }

  void beforeReading(const Node& /*file*/, const Status& /*status*/, Moment /*moment*/,
                     Version& /*version*/) const override {}

 private:
  Time made_;
  mutable std::atomic<Duration> least_age_{kWorstClockError};
};

}  // namespace

std::unique_ptr<Versions> frozenVersions(const Volume& volume, Time made) {
  return std::make_unique<FrozenVersions>(volume, made);
}

}  // namespace sheaf::posix
