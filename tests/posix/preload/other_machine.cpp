// A machine of another name, whose locks on a shared directory no other sees.

#include <cstddef>
#include <cstring>

extern "C" int flock(int /*fd*/, int /*operation*/) noexcept { return 0; }

extern "C" int gethostname(char* name, size_t size) noexcept {
  std::strncpy(name, "other", size);
  return 0;
}
