#include "base/shortage.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <string_view>

namespace sheaf {
namespace {

size_t threadStackBytes() {
  size_t bytes = 0;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_getstacksize(&attributes, &bytes);
  pthread_attr_destroy(&attributes);
  return bytes;
}

// Zero if it is not known.
size_t peakAddressSpace() {
  std::FILE* const status = std::fopen("/proc/self/status", "re");
  if (status == nullptr) return 0;
  constexpr std::string_view kField = "VmPeak:";
  size_t kibibytes = 0;
  for (std::array<char, 256> line{}; std::fgets(line.data(), line.size(), status) != nullptr;) {
    if (std::string_view(line.data()).starts_with(kField)) kibibytes = std::strtoull(&line[kField.size()], nullptr, 10);
  }
  std::fclose(status);
  return kibibytes * 1024;
}

}  // namespace

uint64_t addressSpaceLimit() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_AS, &limit);
  return limit.rlim_cur;
}

bool lacksRoomForThread() {
  // Memory may have been freed since the refusal, so this asks for more than one stack, and looks at the peak too.
  const size_t bytes = 2 * threadStackBytes();
  void* const room = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return true;
  munmap(room, bytes);
  return peakAddressSpace() + threadStackBytes() > addressSpaceLimit();
}

}  // namespace sheaf
