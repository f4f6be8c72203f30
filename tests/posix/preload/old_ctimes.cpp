// Makes every ctime two days older. No call can, and a test cannot wait until the files of a view are old.

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): it replaces the C library's
extern "C" int statx(int fd, const char* name, int flags, unsigned mask, struct statx* status) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_statx, fd, name, flags, mask, status));
  if (result == 0) status->stx_ctime.tv_sec -= int64_t{2} * 86400;
  return result;
}
