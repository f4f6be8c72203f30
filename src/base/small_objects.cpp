// operator new and delete. A process's first thread takes small objects from one list for each size, which saves a
// backup of small files a tenth of its CPU (journal/cpu-of-a-file.md). All else comes from malloc().
//
// Memory that has been given to one size stays with it, so the lists share an arena whose size bounds the waste.
// Sanitizers bring their own operators.

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <new>

#include "base/buffer_pool.h"

namespace sheaf {
namespace {

constexpr size_t kStepBytes = alignof(std::max_align_t);
constexpr size_t kLargestBytes = 4 * kKiB;
constexpr size_t kSlabBytes = 16 * kKiB;
constexpr size_t kArenaBytes = 32 * kMiB;

struct FreeObject {
  FreeObject* next;
};

// All of it is initialised before any code runs.
struct Lists {
  // By size in steps.
  std::array<FreeObject*, kLargestBytes / kStepBytes + 1> free{};
  std::array<std::atomic<FreeObject*>, kLargestBytes / kStepBytes + 1> freed_by_others{};
  std::array<uint16_t, kArenaBytes / kSlabBytes> steps_of_slab{};
  size_t slabs = 0;
};

constinit Lists lists;
constinit std::span<char> arena;
constinit thread_local bool owns_lists = false;

[[gnu::constructor]] void adoptLists() {
  arena = mapAtHugePage(kArenaBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS);
  owns_lists = !arena.empty();
  if (owns_lists) madvise(arena.data(), arena.size(), MADV_HUGEPAGE);
}

void push(FreeObject*& list, void* memory) { list = new (memory) FreeObject{list}; }

// Null if the arena is used up, or the process has reached its limit of memory.
char* takeSlab(size_t steps) {
  const size_t offset = lists.slabs * kSlabBytes;
  if (offset == arena.size()) return nullptr;
  char* const slab = &arena[offset];
  if (offset % kHugePageBytes == 0 && mprotect(slab, kHugePageBytes, PROT_READ | PROT_WRITE) != 0) return nullptr;
  lists.steps_of_slab[lists.slabs++] = steps;
  return slab;
}

[[gnu::noinline]] bool refill(size_t steps) {
  FreeObject*& list = lists.free[steps];
  if (lists.freed_by_others[steps].load(std::memory_order_relaxed) != nullptr) {
    list = lists.freed_by_others[steps].exchange(nullptr, std::memory_order_acquire);
  } else if (char* const slab = takeSlab(steps)) {
    const size_t bytes = steps * kStepBytes;
    for (size_t i = kSlabBytes / bytes; i-- > 0;) push(list, slab + i * bytes);
  }
  return list != nullptr;
}

void* allocate(size_t bytes) {
  const size_t steps = (bytes + kStepBytes - 1) / kStepBytes;
  if (bytes > 0 && bytes <= kLargestBytes && owns_lists && (lists.free[steps] != nullptr || refill(steps))) {
    FreeObject* const object = lists.free[steps];
    lists.free[steps] = object->next;
    __builtin_prefetch(object->next, 1);
    return object;
  }
  // glibc gives an address for no bytes too. Sheaf sets no new-handler.
  if (void* const memory = std::malloc(bytes)) return memory;
  throw std::bad_alloc();
}

void release(void* memory) {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(memory) - reinterpret_cast<uintptr_t>(arena.data());
  if (offset >= arena.size()) return std::free(memory);
  const size_t steps = lists.steps_of_slab[offset / kSlabBytes];
  if (owns_lists) return push(lists.free[steps], memory);
  // The owner takes this list only as a whole, so a head that has gone and come back does no harm.
  std::atomic<FreeObject*>& list = lists.freed_by_others[steps];
  auto* const object = new (memory) FreeObject{list.load(std::memory_order_relaxed)};
  while (!list.compare_exchange_weak(object->next, object, std::memory_order_release, std::memory_order_relaxed)) {
  }
}

}  // namespace
}  // namespace sheaf

// The library's forms for arrays, and those that do not throw, call these.
void* operator new(size_t bytes) { return sheaf::allocate(bytes); }
void operator delete(void* memory) noexcept { sheaf::release(memory); }
void operator delete(void* memory, size_t /*bytes*/) noexcept { sheaf::release(memory); }

#endif
