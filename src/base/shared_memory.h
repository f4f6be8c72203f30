#pragma once

// Memory in which a child process fills buffers, and its parent reads them with no copy. It is a file in memory, cut
// into slots. Who may use which slot is for the two to agree.

#include <bitset>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/descriptor.h"

namespace sheaf {

constexpr size_t kSharedSlotBytes = 18 * kMiB;
// Only those that have been used take memory.
constexpr size_t kSharedSlots = 8;

// The parent's side. An empty descriptor if the machine gives none.
Descriptor makeSharedMemory(size_t bytes = kSharedSlots * kSharedSlotBytes);
// Maps the first `size` bytes of a slot, for reading. They stay if the child dies. Throws Error(kDamaged) if there are
// no such bytes.
Buffer mapSharedSlot(const Descriptor& memory, uint64_t slot, uint64_t size, std::function<void()> release);

// The child's side. It must outlive its buffers.
class SharedBufferPool {
 public:
  // Without `memory` it has no buffers.
  explicit SharedBufferPool(const Descriptor& memory = {});
  SharedBufferPool(const SharedBufferPool&) = delete;
  ~SharedBufferPool();

  // An empty buffer with room for `bytes`: in the slot that was used last, or on the heap if none is free.
  Buffer take(size_t bytes);
  std::optional<uint64_t> slotOf(ByteView buffer) const;
  // How much a slot has come to hold. Once that was much, slots get huge pages.
  void noteFilled(size_t bytes);

 private:
  std::span<char> memory_;
  std::vector<size_t> free_;
  bool streaming_ = false;
  std::bitset<kSharedSlots> huge_;
};

}  // namespace sheaf
