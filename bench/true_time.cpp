// Preloaded before libfaketime. libcurl dates its signatures by time(), and S3 refuses those of another day.
// Sheaf itself reads the clock through clock_gettime(), which stays faked.

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

extern "C" time_t time(time_t* out) noexcept {
  timespec now{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
  if (out != nullptr) *out = now.tv_sec;
  return now.tv_sec;
}
