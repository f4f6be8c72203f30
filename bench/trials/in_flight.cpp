// Three ways for one process to open, stat, list xattrs, read, stat and close many files.
// usage: in_flight place|threads|uring WIDTH < paths        (link with sheaf_base and -luring)
// io_uring has no listxattr and no name_to_handle_at, so it is spared those two calls.

#include <fcntl.h>
#include <liburing.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <iostream>
#include <vector>

#include "base/fiber.h"

constexpr size_t kReadBytes = 64 << 10;

static void captureBlocking(const std::string& path) {
  static thread_local char bytes[kReadBytes];
  const int fd = open(path.c_str(), O_RDONLY | O_NOATIME);
  struct statx status;
  alignas(file_handle) char handle[sizeof(file_handle) + 64] = {64};
  int mount = 0;
  statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &status);
  name_to_handle_at(fd, "", reinterpret_cast<file_handle*>(handle), &mount, AT_EMPTY_PATH);
  flistxattr(fd, bytes, 1024);
  if (pread(fd, bytes, std::min<size_t>(kReadBytes, status.stx_size), 0) < 0) abort();
  statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &status);
  close(fd);
}

struct Slot {
  int step = 0, fd = -1;
  struct statx status;
  char bytes[kReadBytes];
};

static void captureWithRing(const std::vector<std::string>& paths, size_t width) {
  io_uring ring;
  if (io_uring_queue_init(2 * width, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) != 0) abort();
  std::vector<Slot> slots(width);
  size_t next = 0, busy = 0;
  const auto advance = [&](Slot& slot) {
    if (slot.step == 0 && next == paths.size()) return;
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    switch (slot.step) {
      case 0:
        io_uring_prep_openat(entry, AT_FDCWD, paths[next++].c_str(), O_RDONLY | O_NOATIME, 0);
        break;
      case 2:
        io_uring_prep_read(entry, slot.fd, slot.bytes, std::min<size_t>(kReadBytes, slot.status.stx_size), 0);
        break;
      case 4:
        io_uring_prep_close(entry, slot.fd);
        break;
      default:
        io_uring_prep_statx(entry, slot.fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &slot.status);
    }
    io_uring_sqe_set_data(entry, &slot);
    ++busy;
  };
  for (Slot& slot : slots) advance(slot);
  while (busy > 0) {
    io_uring_submit_and_wait(&ring, 1);
    for (io_uring_cqe* done; io_uring_peek_cqe(&ring, &done) == 0; io_uring_cqe_seen(&ring, done)) {
      if (done->res < 0) abort();
      Slot& slot = *static_cast<Slot*>(io_uring_cqe_get_data(done));
      if (slot.step == 0) slot.fd = done->res;
      slot.step = (slot.step + 1) % 5;
      --busy;
      advance(slot);
    }
  }
}

int main(int, char** argv) {
  const std::string way = argv[1];
  const size_t width = std::stoul(argv[2]);
  std::vector<std::string> paths;
  for (std::string path; std::getline(std::cin, path);) paths.push_back(path);
  const auto start = std::chrono::steady_clock::now();
  if (way == "uring") captureWithRing(paths, width);
  if (way == "place")
    for (const std::string& path : paths) captureBlocking(path);
  if (way == "threads") {
    sheaf::runFibers([&] {
      sheaf::parallelFor(paths.size(), width, [&](size_t i) { sheaf::offload([&] { captureBlocking(paths[i]); }); });
    });
  }
  const double seconds = sheaf::toSeconds(std::chrono::steady_clock::now() - start);
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  const double cpu =
      (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1e6 + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
  printf("%-8s %8.0f files/s %6.1f us of CPU a file\n", way.c_str(), paths.size() / seconds, cpu / paths.size());
}
