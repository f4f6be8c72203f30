#include "base/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "base/buffer_pool.h"
#include "base/error.h"
#include "base/shortage.h"

namespace sheaf {
namespace {

constexpr size_t kAllBytes = kSharedSlots * kSharedSlotBytes;

// A file in memory gets huge pages only on this demand, by default. Kernels before 6.1 refuse it.
void makeHuge(std::span<char> room) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE
  // It passes over a range that is all hole.
  for (size_t at = 0; at < room.size(); at += kHugePageBytes) room[at] = 0;
  madvise(room.data(), room.size(), kCollapse);
}

}  // namespace

Descriptor makeSharedMemory(size_t bytes) {
  rlimit file_size{};
  if (getrlimit(RLIMIT_FSIZE, &file_size) != 0 || file_size.rlim_cur < bytes) return {};
  Descriptor memory(memfd_create("sheaf-buffers", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // If it could shrink, the child could make its parent crash.
  const bool made = memory && ftruncate(memory.get(), static_cast<off_t>(bytes)) == 0 &&
                    fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK) == 0;
  return made ? std::move(memory) : Descriptor();
}

Buffer mapSharedSlot(const Descriptor& memory, uint64_t slot, uint64_t size, std::function<void()> release) {
  if (!memory || slot >= kSharedSlots || size == 0 || size > kSharedSlotBytes) {
    fail(Fault::kDamaged, "there are no {} bytes in slot {} of the shared memory", size, slot);
  }
  const std::span<char> room =
      mapAtHugePage(size, PROT_READ, MAP_SHARED | MAP_POPULATE, memory.get(), slot * kSharedSlotBytes);
  if (room.empty()) failSystem("cannot map shared memory");
  return {room, size, [room, release = std::move(release)] {
            munmap(room.data(), room.size());
            release();
          }};
}

SharedBufferPool::SharedBufferPool(const Descriptor& memory) {
  // It only saves a copy, so it must not take the addresses that the work needs.
  if (memory && addressSpaceLimit() / 4 >= kAllBytes)
    memory_ = mapAtHugePage(kAllBytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get());
  if (memory_.empty()) return;
  for (size_t slot = kSharedSlots; slot-- > 0;) free_.push_back(slot);
}

SharedBufferPool::~SharedBufferPool() {
  if (!memory_.empty()) munmap(memory_.data(), memory_.size());
}

Buffer SharedBufferPool::take(size_t bytes) {
  if (free_.empty() || bytes > kSharedSlotBytes) {
    Bytes heap;
    heap.reserve(bytes);
    return heap;
  }
  const size_t slot = free_.back();
  free_.pop_back();
  const std::span<char> room = memory_.subspan(slot * kSharedSlotBytes, kSharedSlotBytes);
  if (streaming_ && !huge_[slot]) makeHuge(room.first(bytes / kHugePageBytes * kHugePageBytes));
  huge_[slot] = streaming_;
  return {room, 0, [this, slot] { free_.push_back(slot); }};
}

// A walker whose packs end early, as those of tiny files do, should not pay for zeroing whole slots.
void SharedBufferPool::noteFilled(size_t bytes) { streaming_ |= 2 * bytes > kSharedSlotBytes; }

std::optional<uint64_t> SharedBufferPool::slotOf(ByteView buffer) const {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(buffer.data()) - reinterpret_cast<uintptr_t>(memory_.data());
  return offset < memory_.size() ? std::optional(offset / kSharedSlotBytes) : std::nullopt;
}

}  // namespace sheaf
