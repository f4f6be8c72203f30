#include "base/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "base/error.h"

namespace sheaf {
namespace {

constexpr size_t kAllBytes = kSharedSlots * kSharedSlotBytes;

}  // namespace

Descriptor makeSharedMemory() {
  rlimit file_size{};
  if (getrlimit(RLIMIT_FSIZE, &file_size) != 0 || file_size.rlim_cur < kAllBytes) return {};
  Descriptor memory(memfd_create("sheaf-buffers", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // If it could shrink, the child could make its parent crash.
  const bool made =
      memory && ftruncate(memory.get(), kAllBytes) == 0 && fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK) == 0;
  return made ? std::move(memory) : Descriptor();
}

Buffer mapSharedSlot(const Descriptor& memory, uint64_t slot, uint64_t size, std::function<void()> release) {
  if (!memory || slot >= kSharedSlots || size == 0 || size > kSharedSlotBytes) {
    fail(Fault::kDamaged, "there are no {} bytes in slot {} of the shared memory", size, slot);
  }
  void* start = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, memory.get(),
                     static_cast<off_t>(slot * kSharedSlotBytes));
  if (start == MAP_FAILED) failSystem("cannot map shared memory");
  return {{static_cast<char*>(start), size}, size, [start, size, release = std::move(release)] {
            munmap(start, size);
            release();
          }};
}

SharedBufferPool::SharedBufferPool(const Descriptor& memory) {
  void* start = memory ? mmap(nullptr, kAllBytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0) : MAP_FAILED;
  if (start == MAP_FAILED) return;
  memory_ = {static_cast<char*>(start), kAllBytes};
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
  return {memory_.subspan(slot * kSharedSlotBytes, kSharedSlotBytes), 0, [this, slot] { free_.push_back(slot); }};
}

std::optional<uint64_t> SharedBufferPool::slotOf(ByteView buffer) const {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(buffer.data()) - reinterpret_cast<uintptr_t>(memory_.data());
  return offset < memory_.size() ? std::optional(offset / kSharedSlotBytes) : std::nullopt;
}

}  // namespace sheaf
