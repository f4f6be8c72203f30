#pragma once

// Brings inodes and contents into the cache through io_uring, so that a capture can then run in place.
// A capture itself cannot go through it: it has no listxattr, name_to_handle_at, lseek or ioctl.

#include <fcntl.h>
#include <liburing.h>

#include "base/error.h"
#include "base/fiber.h"

namespace sheaf::posix {

class Ring {
 public:
  Ring() {
    if (const int error = io_uring_queue_init(kEntries, &ring_, 0)) failSystem("cannot set up io_uring", -error);
    reaper_.spawn([this] {
      while (true) {
        waitReadable(ring_.ring_fd);
        for (io_uring_cqe* done = nullptr; io_uring_peek_cqe(&ring_, &done) == 0; io_uring_cqe_seen(&ring_, done)) {
          auto* call = static_cast<Call*>(io_uring_cqe_get_data(done));
          call->result = done->res;
          call->done.notifyOne();
        }
      }
    });
  }

  void fetchInode(int directory, const char* name) {
    struct statx status;
    run([&](io_uring_sqe* entry) {
      io_uring_prep_statx(entry, directory, name, AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS, &status);
    });
  }

  void fetchContents(int directory, const char* name) {
    const int fd = run([&](io_uring_sqe* entry) {
      io_uring_prep_openat(entry, directory, name, O_RDONLY | O_NOATIME | O_NOFOLLOW | O_CLOEXEC, 0);
    });
    if (fd < 0) return;
    run([&](io_uring_sqe* entry) { io_uring_prep_read(entry, fd, discarded_.data(), discarded_.size(), 0); });
    ::close(fd);
  }

 private:
  static constexpr unsigned kEntries = 256;

  struct Call {
    int result = 0;
    Signal done;
  };

  template <typename Prepare>
  int run(Prepare prepare) {
    Call call;
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    prepare(entry);
    io_uring_sqe_set_data(entry, &call);
    io_uring_submit(&ring_);
    call.done.waitUncancellable();
    return call.result;
  }

  io_uring ring_{};
  Bytes discarded_ = Bytes(64 * kKiB, '\0');
  Group reaper_;
};

}  // namespace sheaf::posix
