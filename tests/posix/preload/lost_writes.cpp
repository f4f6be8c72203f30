// Syncing a regular file of LOST_SIZE bytes gives EIO, as when its data server has lost power.

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" int fsync(int fd) {
  struct stat status{};
  const long lost_size = std::strtol(std::getenv("LOST_SIZE"), nullptr, 10);
  if (::fstat(fd, &status) != 0 || !S_ISREG(status.st_mode) || status.st_size != lost_size) {
    return static_cast<int>(::syscall(SYS_fsync, fd));
  }
  errno = EIO;
  return -1;
}
