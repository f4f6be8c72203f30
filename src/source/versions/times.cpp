#include "source/versions/times.h"

#include <xxhash.h>

namespace sheaf::posix {
namespace {

// The kernel stamps a write before it copies the bytes. These are how long such a write may go on
// where no call can wait for it: a direct one here, or any on another machine.
constexpr Duration kLongestLocalWrite = 10s;
constexpr Duration kLongestRemoteWrite = 10min;
// A store through a mapping may be held up by the disk, when it faults on a page that is being written back.
constexpr Duration kMappedStandStill = 2s;

}  // namespace

uint64_t versionOf(const Status& status) {
  const uint64_t fields[] = {status.stx_ino,
                             status.stx_size,
                             static_cast<uint64_t>(status.stx_mtime.tv_sec),
                             static_cast<uint64_t>(status.stx_ctime.tv_sec),
                             uint64_t{status.stx_mtime.tv_nsec} << 32 | status.stx_ctime.tv_nsec,
                             uint64_t{status.stx_uid} << 32 | status.stx_gid,
                             uint64_t{status.stx_nlink} << 32 | status.stx_mode};
  return XXH3_64bits(fields, sizeof fields);
}

Version TimeVersions::of(const Node& /*node*/, Status& status, Moment moment, std::optional<uint64_t> known) const {
  Version version{.number = versionOf(status)};
  const Time ctime = timeOf(status.stx_ctime);
  const Duration age = ageOf(ctime, moment.wall);
  if (traits_.local) {
    // Small inodes of ext4 hold whole seconds only.
    version.settled = age > traits_.tick + (ctime.nanoseconds == 0 ? 1s : 0s);
    version.second_read = age < kLongestLocalWrite;
    return version;
  }
  const Duration least_age = server_clock_.leastAge(ctime, moment);
  if (known == version.number) return version;
  // Our clock counts as well, since on some filesystems each writer stamps by its own.
  version.settled = age > traits_.tick && least_age > tickOf(ctime);
  if (age > traits_.tick && !version.settled) version.wait = tickOf(ctime) - std::max(least_age, Duration()) + 1ms;
  // The newest files of a quiet server always seem that young to its own clock.
  version.second_read = age < kLongestRemoteWrite || (least_age < kLongestRemoteWrite && age < kWorstClockError);
  return version;
}

void TimeVersions::beforeReading(const Node& file, const Status& status, Moment /*moment*/, Version& version) const {
  if (!traits_.local && !version.settled) {
    version.second_read = true;
    version.pause = kStandStill;
  }
  // A writer that is held up by writeback has just stamped the file, and may have left no page dirty.
  const bool suspect = !traits_.shows_dirty_pages || (traits_.local && version.second_read);
  const Mappings::Finding finding =
      suspect ? mappings_.examineAll(file, status.stx_size) : mappings_.examineDirty(file, status.stx_size);
  if (finding != Mappings::kClean) version.second_read = true;
  if (finding == Mappings::kShared) {
    version.settled = false;
    version.pause = kMappedStandStill;
  }
}

std::unique_ptr<Versions> timeVersions(const Volume& volume) { return std::make_unique<TimeVersions>(volume); }

}  // namespace sheaf::posix
