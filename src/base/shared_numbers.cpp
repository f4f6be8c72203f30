#include "base/shared_numbers.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <array>

#include "base/shared_memory.h"

namespace sheaf {
namespace {

struct Slot {
  std::atomic<uint64_t> name;  // its hash, or 0 while the slot is free
  std::atomic<int64_t> number;
};
using Slots = std::array<Slot, 4096>;

bool inherits = false;

Slots& slots() {
  static Slots own;
  static void* const kShared =
      mmap(nullptr, sizeof own, PROT_READ | PROT_WRITE, MAP_SHARED, sharedNumbersMemory().get(), 0);
  return kShared == MAP_FAILED ? own : *static_cast<Slots*>(kShared);
}

}  // namespace

const Descriptor& sharedNumbersMemory() {
  static const Descriptor kMemory = [] {
    const Descriptor first = inherits ? Descriptor(kInheritedNumbers) : makeSharedMemory(sizeof(Slots));
    return Descriptor(fcntl(first.get(), F_DUPFD_CLOEXEC, kInheritedNumbers + 1));
  }();
  return kMemory;
}

void inheritSharedNumbers() {
  inherits = fcntl(kInheritedNumbers, F_GET_SEALS) > 0;
  if (inherits) sharedNumbersMemory();
}

std::atomic<int64_t>& sharedNumber(std::string_view name) {
  const uint64_t hash = XXH3_64bits(name.data(), name.size()) | 1;
  Slots& all = slots();
  for (size_t step = 0;; ++step) {
    Slot& slot = all[(hash / 2 + step) % all.size()];
    uint64_t found = 0;
    // Once all are taken, names share them.
    if (slot.name.compare_exchange_strong(found, hash) || found == hash || step == all.size()) return slot.number;
  }
}

}  // namespace sheaf
