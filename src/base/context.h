#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <cstddef>

namespace sheaf {

// A stack and the registers to resume it. Only the scheduler uses this.
class Context {
 public:
  // The calling thread's own.
  Context();
  // A new stack, on which the first switchTo() calls `entry`. It must never return.
  explicit Context(void (*entry)());
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;
  ~Context();

  // `this` must be running. Returns when something switches back to it.
  void switchTo(Context& next);
  // Starts loading the innermost frames of a context that is not running. With a thousand fibers,
  // they have left the cache by the time that one wakes.
  void prefetch() const {
    constexpr size_t kLineBytes = 64;
    constexpr size_t kHotBytes = 2048;
    for (size_t at = 0; at < kHotBytes; at += kLineBytes) __builtin_prefetch(static_cast<const char*>(registers_) + at);
  }

 private:
  static void start(boost::context::detail::transfer_t from);
  void arrive(boost::context::detail::transfer_t from);

  // The layout of __cxa_eh_globals in the Itanium C++ ABI.
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  boost::context::detail::fcontext_t registers_ = nullptr;
  Context* next_ = nullptr;
  void (*entry_)() = nullptr;
  char* mapping_ = nullptr;
  Exceptions exceptions_;
  // For the sanitizers.
  [[maybe_unused]] const void* bottom_ = nullptr;
  [[maybe_unused]] size_t size_ = 0;
  [[maybe_unused]] void* sanitizer_ = nullptr;
};

}  // namespace sheaf
