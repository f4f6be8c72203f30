// Opening by handle gives ESTALE for the directory STALE_AT and all below it, as it does for any inode that the kernel
// cannot load. With STALE_UNREADABLE set, listing that directory fails too.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

namespace {

std::string pathOf(long fd) {
  std::error_code none;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), none);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): it replaces the C library's
extern "C" int open_by_handle_at(int mount, file_handle* handle, int flags) {
  const auto fd = static_cast<int>(::syscall(SYS_open_by_handle_at, mount, handle, flags));
  if (fd < 0 || !pathOf(fd).starts_with(std::getenv("STALE_AT"))) return fd;
  ::close(fd);
  errno = ESTALE;
  return -1;
}

extern "C" ssize_t getdents64(int fd, void* buffer, size_t length) noexcept {
  if (std::getenv("STALE_UNREADABLE") == nullptr || pathOf(fd) != std::getenv("STALE_AT")) {
    return ::syscall(SYS_getdents64, fd, buffer, length);
  }
  errno = EIO;
  return -1;
}
