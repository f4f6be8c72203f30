// The file that the keeper of a test's clock shares with the programs that go by it. Times are nanoseconds since 1970:
// *true* ones by the machine's clock, and *shown* ones by the test's.

#pragma once

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <span>

namespace event_clock {

constexpr int64_t kMillisecond = 1'000'000;
constexpr int64_t kSecond = 1000 * kMillisecond;
// Ends a wait whose time has come. A process that has no handler ignores it.
constexpr int kAlarm = SIGURG;

inline int64_t nanosecondsOf(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }
inline timespec timespecOf(int64_t time) { return {.tv_sec = time / kSecond, .tv_nsec = time % kSecond}; }

struct Dial {
  // Between two steps the clock goes this many times slower than the true one, so that two instants stay apart.
  static constexpr int64_t kCreep = 100;

  struct Step {
    int64_t at;
    int64_t shown;
  };

  // A thread in a wait with a timeout. It takes a place by `thread`, and sets `until` last.
  struct Sleeper {
    std::atomic<pid_t> thread;
    std::atomic<pid_t> process;
    std::atomic<int64_t> until;
  };

  static Dial& map(const char* path) {
    const int fd = ::open(path, O_RDWR | O_CLOEXEC);
    void* mapped = ::mmap(nullptr, sizeof(Dial), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (mapped == MAP_FAILED) {
      std::perror(path);
      std::abort();
    }
    ::close(fd);
    return *static_cast<Dial*>(mapped);
  }

  // The steps are kept, so that a file's time is shown the same whenever it is asked for.
  int64_t shownAt(int64_t time) const {
    const auto made = steps();
    const auto next = std::ranges::upper_bound(made, time, {}, &Step::at);
    return next == made.begin() ? time : next[-1].shown + (time - next[-1].at) / kCreep;
  }

  // The last true instant at which no more than `shown` was shown.
  int64_t whenShown(int64_t shown) const {
    const auto made = steps();
    const auto next = std::ranges::upper_bound(made, shown, {}, &Step::shown);
    if (next == made.begin()) return shown;
    const int64_t time = next[-1].at + (shown - next[-1].shown) * kCreep;
    return next == made.end() ? time : std::min(time, next->at - 1);
  }

  std::span<const Step> steps() const {
    while (is_stepping) ::sched_yield();
    return {all_steps.data(), step_count.load()};
  }

  std::atomic<int64_t> boot;  // what the time of day is ahead of the monotonic clock
  std::atomic<bool> is_stepping;
  std::atomic<uint64_t> step_count;
  // Each process notes itself here, since a daemon is nobody's child.
  std::atomic<uint64_t> newcomer_count;
  std::array<std::atomic<pid_t>, 4096> newcomers;
  std::array<Sleeper, 1024> sleepers;
  std::array<Step, 1 << 21> all_steps;
};

}  // namespace event_clock
