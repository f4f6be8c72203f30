// Preloaded into a test's programs. Their clocks, their timeouts and the times of files then go by the dial that
// EVENT_CLOCK names.

#include <dlfcn.h>
#include <linux/btrfs.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <cerrno>
#include <cstdarg>
#include <cstring>

#include "clock/dial.h"

#define REAL(function)                                                                             \
  [] {                                                                                             \
    static const auto real = reinterpret_cast<decltype(&(function))>(dlsym(RTLD_NEXT, #function)); \
    return real;                                                                                   \
  }()

namespace event_clock {
namespace {

Dial& dial() {
  static Dial& mapped = Dial::map(std::getenv("EVENT_CLOCK"));
  return mapped;
}

int64_t trueTime(clockid_t clock = CLOCK_REALTIME) {
  timespec time{};
  REAL(clock_gettime)(clock, &time);
  return nanosecondsOf(time);
}

int64_t now() { return dial().shownAt(trueTime()); }

// Saturates, since some wait for centuries.
int64_t after(int64_t start, const timespec& span) {
  return span.tv_sec < (INT64_MAX - start) / kSecond ? start + nanosecondsOf(span) : INT64_MAX;
}

int64_t originOf(clockid_t clock) { return clock == CLOCK_MONOTONIC ? dial().boot.load() : 0; }

[[gnu::tls_model("initial-exec")]] thread_local volatile std::sig_atomic_t was_alarmed = 0;

void announce() { dial().newcomers[dial().newcomer_count++ % dial().newcomers.size()] = ::getpid(); }

[[gnu::constructor]] void start() {
  struct sigaction action{};
  action.sa_handler = [](int) { was_alarmed = 1; };
  ::sigaction(kAlarm, &action, nullptr);
  // Two threads that came to its first call together would wait for each other by that very function, without end.
  ::syscall(SYS_getpid);
  ::pthread_atfork(nullptr, nullptr, announce);
  announce();
}

// While it lives, the keeper interrupts this thread's system calls from the time `until` on.
class Alarm {
 public:
  explicit Alarm(int64_t until) {
    const pid_t thread = ::gettid();
    const auto place = std::ranges::find_if(dial().sleepers, [&](Dial::Sleeper& sleeper) {
      pid_t nobody = 0;
      return sleeper.thread.compare_exchange_strong(nobody, thread);
    });
    if (place == dial().sleepers.end()) std::abort();
    place_ = &*place;
    place_->process = ::getpid();
    place_->until = until;
    mask(SIG_UNBLOCK);
  }
  Alarm(const Alarm&) = delete;

  ~Alarm() {
    mask(SIG_BLOCK);  // a late one must interrupt nothing else
    place_->until = 0;
    place_->thread = 0;
  }

 private:
  static void mask(int how) {
    sigset_t signals;
    ::sigemptyset(&signals);
    ::sigaddset(&signals, kAlarm);
    ::pthread_sigmask(how, &signals, nullptr);
  }

  Dial::Sleeper* place_;
};

// `wait` takes the true time that it may last, and returns 0 if nothing came.
template <class Wait>
int waitUntil(int64_t until, Wait wait) {
  const Alarm alarm(until);
  while (true) {
    const bool is_due = now() >= until;
    was_alarmed = 0;
    const int result = wait(timespecOf(is_due ? 0 : 60 * kSecond));
    if (result > 0 || (result < 0 && (errno != EINTR || was_alarmed == 0))) return result;
    if (is_due) return 0;
  }
}

template <class Wait>
int waitFor(const timespec& span, Wait wait) {
  return span.tv_sec == 0 && span.tv_nsec == 0 ? wait(span) : waitUntil(after(now(), span), wait);
}

// A FUSE server is on the clock itself. Unlike tmpfs and btrfs, its mount has an entry of this name.
bool showsTrueTimes(dev_t device) {
  if (major(device) != 0) return true;
  std::array<char, 48> entry{};
  std::snprintf(entry.data(), entry.size(), "/sys/class/bdi/0:%u", minor(device));
  return ::access(entry.data(), F_OK) != 0;
}

// The kernel has stamped no time before the first step or in the future, so those stay as they are.
template <class Time, class Convert>
void convert(Time& time, int64_t present, Convert conversion) {
  if (time.tv_sec <= 0 || time.tv_sec > present / kSecond || time.tv_nsec >= kSecond) return;
  const int64_t nanoseconds = time.tv_sec * kSecond + time.tv_nsec;
  if (nanoseconds > present) return;
  const timespec converted = timespecOf((dial().*conversion)(nanoseconds));
  time.tv_sec = converted.tv_sec;
  time.tv_nsec = converted.tv_nsec;
}

template <class... Times>
void show(dev_t device, Times&... times) {
  if (showsTrueTimes(device)) (convert(times, trueTime(), &Dial::shownAt), ...);
}

template <class Status>
int shown(int result, Status* status) {
  if (result == 0) show(status->st_dev, status->st_atim, status->st_mtim, status->st_ctim);
  return result;
}

// Sets the times that will be shown as `times`. The file is asked for nothing that it has not cached.
template <class Set>
int setTimes(int fd, const char* name, int flags, const timespec* times, Set set) {
  struct statx status{};
  if (times == nullptr || REAL(statx)(fd, name, flags | AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      !showsTrueTimes(makedev(status.stx_dev_major, status.stx_dev_minor))) {
    return set(times);
  }
  std::array<timespec, 2> stored{times[0], times[1]};
  for (timespec& time : stored) convert(time, now(), &Dial::whenShown);
  return set(stored.data());
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, readability-identifier-naming)
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) {
    *time = timespecOf(now() - originOf(clock));
  } else if (clock == CLOCK_REALTIME_COARSE) {
    *time = timespecOf(dial().shownAt(trueTime(clock)));
  } else {
    return REAL(clock_gettime)(clock, time);
  }
  return 0;
}

time_t time(time_t* copy) noexcept {
  const time_t seconds = now() / kSecond;
  if (copy != nullptr) *copy = seconds;
  return seconds;
}

int epoll_pwait2(int fd, epoll_event* events, int most, const timespec* timeout, const sigset_t* mask) {
  if (timeout == nullptr) return REAL(epoll_pwait2)(fd, events, most, nullptr, mask);
  return waitFor(*timeout, [&](timespec span) { return REAL(epoll_pwait2)(fd, events, most, &span, mask); });
}

int ppoll(pollfd* fds, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  if (timeout == nullptr) return REAL(ppoll)(fds, count, nullptr, mask);
  return waitFor(*timeout, [&](timespec span) { return REAL(ppoll)(fds, count, &span, mask); });
}

int poll(pollfd* fds, nfds_t count, int milliseconds) {
  if (milliseconds <= 0) return REAL(poll)(fds, count, milliseconds);
  const timespec timeout = timespecOf(milliseconds * kMillisecond);
  return ppoll(fds, count, &timeout, nullptr);
}

int nanosleep(const timespec* span, timespec* left) {
  const int64_t until = after(now(), *span);
  const int result = waitUntil(until, [](timespec most) { return REAL(nanosleep)(&most, nullptr); });
  if (result != 0 && left != nullptr) *left = timespecOf(std::max<int64_t>(0, until - now()));
  return result;
}

int usleep(useconds_t microseconds) {
  const timespec span = timespecOf(int64_t{microseconds} * 1000);
  return nanosleep(&span, nullptr);
}

// No signal ends this wait, but it may always return for no reason.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock, const timespec* until) {
  const timespec soon = timespecOf(trueTime(clock) + 20 * kMillisecond);
  const int result = REAL(pthread_cond_clockwait)(condition, mutex, clock, &soon);
  return result == ETIMEDOUT && now() < after(originOf(clock), *until) ? 0 : result;
}

// That is how std::future waits.
long syscall(long number, ...) noexcept {
  va_list rest;
  va_start(rest, number);
  std::array<void*, 6> words{};
  for (void*& word : words) word = va_arg(rest, void*);
  va_end(rest);
  const auto call = [&](const void* fourth) {
    return REAL(syscall)(number, words[0], words[1], words[2], fourth, words[4], words[5]);
  };
  const auto operation = static_cast<int>(reinterpret_cast<intptr_t>(words[1]));
  if (number != SYS_futex || (operation & FUTEX_CMD_MASK) != FUTEX_WAIT_BITSET || words[3] == nullptr) {
    return call(words[3]);
  }
  const clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  const int result = waitUntil(after(originOf(clock), *static_cast<const timespec*>(words[3])), [&](timespec span) {
    const timespec until = timespecOf(after(trueTime(clock), span));
    if (call(&until) == 0) return 1;
    return errno == ETIMEDOUT ? 0 : -1;
  });
  if (result == 0) errno = ETIMEDOUT;
  return result > 0 ? 0 : -1;
}

ssize_t recvmsg(int fd, msghdr* message, int flags) {
  const ssize_t count = REAL(recvmsg)(fd, message, flags);
  cmsghdr* control = count > 0 ? CMSG_FIRSTHDR(message) : nullptr;
  if (control != nullptr && control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
    timespec came{};
    std::memcpy(&came, CMSG_DATA(control), sizeof came);
    came = timespecOf(dial().shownAt(nanosecondsOf(came)));
    std::memcpy(CMSG_DATA(control), &came, sizeof came);
  }
  return count;
}

int ioctl(int fd, unsigned long request, ...) noexcept {
  va_list rest;
  va_start(rest, request);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  const int result = REAL(ioctl)(fd, request, argument);
  if (result == 0 && request == BTRFS_IOC_GET_SUBVOL_INFO) {
    auto* subvolume = static_cast<btrfs_ioctl_get_subvol_info_args*>(argument);
    for (btrfs_ioctl_timespec* time : {&subvolume->otime, &subvolume->ctime}) {
      const timespec made = timespecOf(dial().shownAt(static_cast<int64_t>(time->sec) * kSecond + time->nsec));
      *time = {.sec = static_cast<uint64_t>(made.tv_sec), .nsec = static_cast<uint32_t>(made.tv_nsec)};
    }
  }
  return result;
}

int statx(int fd, const char* name, int flags, unsigned mask, struct statx* status) noexcept {
  if (REAL(statx)(fd, name, flags, mask, status) != 0) return -1;
  show(makedev(status->stx_dev_major, status->stx_dev_minor), status->stx_atime, status->stx_mtime, status->stx_ctime,
       status->stx_btime);
  return 0;
}

int stat(const char* name, struct stat* status) noexcept { return shown(REAL(stat)(name, status), status); }
int stat64(const char* name, struct stat64* status) noexcept { return shown(REAL(stat64)(name, status), status); }
int lstat(const char* name, struct stat* status) noexcept { return shown(REAL(lstat)(name, status), status); }
int lstat64(const char* name, struct stat64* status) noexcept { return shown(REAL(lstat64)(name, status), status); }
int fstat(int fd, struct stat* status) noexcept { return shown(REAL(fstat)(fd, status), status); }
int fstat64(int fd, struct stat64* status) noexcept { return shown(REAL(fstat64)(fd, status), status); }

int fstatat(int fd, const char* name, struct stat* status, int flags) noexcept {
  return shown(REAL(fstatat)(fd, name, status, flags), status);
}

int fstatat64(int fd, const char* name, struct stat64* status, int flags) noexcept {
  return shown(REAL(fstatat64)(fd, name, status, flags), status);
}

int utimensat(int fd, const char* name, const timespec times[2], int flags) noexcept {
  return setTimes(fd, name, flags, times,
                  [&](const timespec* stored) { return REAL(utimensat)(fd, name, stored, flags); });
}

int futimens(int fd, const timespec times[2]) noexcept {
  return setTimes(fd, "", 0, times, [&](const timespec* stored) { return REAL(futimens)(fd, stored); });
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, readability-identifier-naming)

}  // namespace event_clock
