// What glibc 2.28 lacks of the symbols that code compiled on Debian 12 uses. If the portable programs fail to link for
// another, it belongs here. glibc's own headers stay out, since they declare the same names.

#include <linux/fcntl.h>
#include <sys/syscall.h>

#include <cstddef>

extern "C" {

long syscall(long number, ...);

char __libc_single_threaded = 0;

int fstat(int fd, void* status) { return syscall(SYS_fstat, fd, status); }
int fstatat(int fd, const char* path, void* status, int flags) {
  return syscall(SYS_newfstatat, fd, path, status, flags);
}
int stat(const char* path, void* status) { return fstatat(AT_FDCWD, path, status, 0); }
int lstat(const char* path, void* status) { return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW); }
int fstat64(int fd, void* status) { return fstat(fd, status); }
int stat64(const char* path, void* status) { return stat(path, status); }
int lstat64(const char* path, void* status) { return lstat(path, status); }

int gettid() { return syscall(SYS_gettid); }
long getdents64(int fd, void* entries, size_t size) { return syscall(SYS_getdents64, fd, entries, size); }
int open_tree(int fd, const char* path, unsigned flags) { return syscall(SYS_open_tree, fd, path, flags); }

int mount_setattr(int fd, const char* path, unsigned flags, void* change, size_t size) {
  return syscall(SYS_mount_setattr, fd, path, flags, change, size);
}

int epoll_pwait2(int fd, void* events, int most, const void* timeout, const void* signals) {
  constexpr size_t kSignalSetBytes = 8;
  return syscall(SYS_epoll_pwait2, fd, events, most, timeout, signals, kSignalSetBytes);
}

struct Moment {
  long seconds;
  long nanoseconds;
};

int clock_gettime(int clock, Moment* now);
int pthread_cond_timedwait(void* condition, void* mutex, const Moment* until);

// It waits by the wall clock, so it takes longer if that is set back meanwhile.
int pthread_cond_clockwait(void* condition, void* mutex, int clock, const Moment* until) {
  constexpr int kWallClock = 0;
  constexpr long kSecond = 1'000'000'000;
  Moment own{};
  Moment wall{};
  clock_gettime(clock, &own);
  clock_gettime(kWallClock, &wall);
  const long end =
      (wall.seconds + until->seconds - own.seconds) * kSecond + wall.nanoseconds + until->nanoseconds - own.nanoseconds;
  const Moment by_wall{end / kSecond, end % kSecond};
  return pthread_cond_timedwait(condition, mutex, &by_wall);
}

}  // extern "C"
