#pragma once

#include "source/versions/server_clock.h"

namespace sheaf::posix {

// In a view, a file's age counts from the view's making, and not from the reading. A write that was under way then, or
// came within the same tick, shows in the next view with the same times.
class ViewAges {
 public:
  // A server's clock may be behind by any amount.
  ViewAges(const Making& making, bool is_of_server) : making_(making), is_of_server_(is_of_server) {}

  // Any thread may call it.
  void judge(const Status& status, Duration stood_for, Version& version) {
    const Time ctime = timeOf(status.stx_ctime);
    const Duration age = ageOf(ctime, making_.began);
    Duration margin = tickOf(ctime);
    if (S_ISREG(status.stx_mode)) margin += making_.watched ? kLongestLocalWrite : kLongestRemoteWrite;
    version.settled &= age > margin;
    // btrfs writes a file out page by page while its writers go on. It tells only when the making ended. On CephFS,
    // each client learns of the snapshot by itself.
    version.written_in_view = making_.ended && age < tickOf(ctime) + (making_.watched ? 0s : kLongestLocalWrite);
    // There, an mtime that is set to the future becomes the ctime too.
    version.written_in_view &= !is_of_server_ || age > -kLongestRemoteWrite;
    version.written_near_view = making_.ended && !making_.watched && age < kLongestRemoteWrite;
    // The newest files of a still tree never age by its own stamps. Only a later night's equal status settles them.
    const bool may_be_young = is_of_server_ && S_ISREG(status.stx_mode) && stood_for <= margin;
    if (making_.ended || (age >= kWorstClockError && !may_be_young)) return;
    // The command may only have picked an older snapshot, and the clock may be a server's. That clock had at least
    // reached the latest ctime in the snapshot.
    Duration least = least_age_;
    while (age >= 0s && age < least && !least_age_.compare_exchange_weak(least, age)) continue;
    version.settled &= age - least > margin;
  }

 private:
  Making making_;
  bool is_of_server_;
  std::atomic<Duration> least_age_{Duration::max()};
};

}  // namespace sheaf::posix
