#include "base/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <vector>

namespace sheaf {
namespace {

// What a walker reads or restores at once.
constexpr size_t kMostIdleBytes = 56 * kMiB;

class Pool {
 public:
  std::span<char> take(size_t bytes) {
    if (const std::span<char> room = takeIdle(bytes); !room.empty()) return room;
    const std::span<char> room = mapAtHugePage(bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    if (room.empty()) throw std::bad_alloc();
    madvise(room.data(), room.size(), MADV_HUGEPAGE);
    return room;
  }

  void giveBack(std::span<char> room) {
    const std::lock_guard lock(mutex_);
    idle_.push_back(room);
    for (idle_bytes_ += room.size(); idle_bytes_ > kMostIdleBytes; idle_.erase(idle_.begin())) {
      munmap(idle_.front().data(), idle_.front().size());
      idle_bytes_ -= idle_.front().size();
    }
  }

 private:
  // The one used last, which the processor's cache may still hold.
  std::span<char> takeIdle(size_t bytes) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(idle_.rbegin(), idle_.rend(), bytes, &std::span<char>::size);
    if (found == idle_.rend()) return {};
    const std::span<char> room = *found;
    idle_.erase(std::next(found).base());
    idle_bytes_ -= bytes;
    return room;
  }

  std::mutex mutex_;
  std::vector<std::span<char>> idle_;
  size_t idle_bytes_ = 0;
};

}  // namespace

Buffer takePooledBuffer(size_t bytes) {
  // Never destroyed, since a buffer may be released while the process exits.
  static Pool* const pool = new Pool;
  const std::span<char> room = pool->take(bytes <= kHugePageBytes ? kHugePageBytes : kLargestPooledBytes);
  return {room, 0, [room] { pool->giveBack(room); }};
}

std::span<char> mapAtHugePage(size_t bytes, int protection, int flags, int file, uint64_t offset) {
  const size_t mapped = (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
  void* const wider = mmap(nullptr, mapped + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (wider == MAP_FAILED) return {};
  const size_t before = -reinterpret_cast<uintptr_t>(wider) % kHugePageBytes;
  char* const start = static_cast<char*>(wider) + before;
  if (before > 0) munmap(wider, before);
  munmap(start + mapped, kHugePageBytes - before);
  if (mmap(start, mapped, protection, flags | MAP_FIXED, file, static_cast<off_t>(offset)) != MAP_FAILED)
    return {start, bytes};
  const int error = errno;
  munmap(start, mapped);
  errno = error;
  return {};
}

}  // namespace sheaf
