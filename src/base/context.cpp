#include "base/context.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include "base/bytes.h"
#include "base/error.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#endif
#if __has_feature(thread_sanitizer)
#include <sanitizer/tsan_interface.h>
#endif

namespace sheaf {
namespace {

constexpr size_t kGuardBytes = 64 * kKiB;
constexpr size_t kStackBytes = (__has_feature(address_sanitizer) ? 1024 : 256) * kKiB;
// Stacks that all start at the same offset would compete for the same cache sets.
constexpr size_t kColours = 61;
constexpr size_t kColourBytes = 320;

}  // namespace

Context::Context() {
#if __has_feature(thread_sanitizer)
  sanitizer_ = __tsan_get_current_fiber();
#endif
}

Context::Context(void (*entry)()) : entry_(entry), size_(kStackBytes) {
  void* mapping = mmap(nullptr, kGuardBytes + kStackBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  mapping_ = static_cast<char*>(mapping);
  char* bottom = mapping_ + kGuardBytes;
  if (mprotect(bottom, kStackBytes, PROT_READ | PROT_WRITE) != 0) throw std::bad_alloc();
  bottom_ = bottom;
  const size_t usable = kStackBytes - reinterpret_cast<uintptr_t>(bottom) / kGuardBytes % kColours * kColourBytes;
  registers_ = boost::context::detail::make_fcontext(bottom + usable, usable, start);
#if __has_feature(thread_sanitizer)
  sanitizer_ = __tsan_create_fiber(0);
#endif
}

Context::~Context() {
  if (mapping_ == nullptr) return;
#if __has_feature(thread_sanitizer)
  __tsan_destroy_fiber(sanitizer_);
#endif
#if __has_feature(address_sanitizer)
  __asan_unpoison_memory_region(bottom_, size_);
#endif
  munmap(mapping_, kGuardBytes + kStackBytes);
}

void Context::switchTo(Context& next) {
  // Each stack has its own exceptions in flight, so that a fiber may wait in a catch block.
  auto* exceptions = reinterpret_cast<Exceptions*>(abi::__cxa_get_globals());
  exceptions_ = std::exchange(*exceptions, next.exceptions_);
  next_ = &next;
  const auto registers = next.registers_;
#if __has_feature(address_sanitizer)
  __sanitizer_start_switch_fiber(&sanitizer_, next.bottom_, next.size_);
#endif
#if __has_feature(thread_sanitizer)
  __tsan_switch_to_fiber(next.sanitizer_, 0);
#endif
  arrive(boost::context::detail::jump_fcontext(registers, this));
}

void Context::arrive(boost::context::detail::transfer_t from) {
  auto* previous = static_cast<Context*>(from.data);
  SHEAF_ASSERT(previous->next_ == this);
  previous->registers_ = from.fctx;
#if __has_feature(address_sanitizer)
  __sanitizer_finish_switch_fiber(sanitizer_, &previous->bottom_, &previous->size_);
#endif
}

void Context::start(boost::context::detail::transfer_t from) {
  Context* self = static_cast<Context*>(from.data)->next_;
  self->arrive(from);
  self->entry_();
}

}  // namespace sheaf
