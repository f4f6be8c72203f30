#pragma once

// Cooperative fibers on one thread. Code that waits is written straight; other fibers run only
// inside calls that wait, so whatever lies between two such calls is atomic. All time, randomness
// and blocking go through this file, which lets a simulator replace them (base/driver.h).
//
// Nothing here is thread-safe. A thread that wants fibers calls runFibers() for its own set.

#include <boost/intrusive/list.hpp>
#include <exception>
#include <functional>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace sheaf {

// Thrown by every wait in a cancelled fiber. It is no std::exception: let it pass.
struct Cancelled {};

// Runs `main` as a fiber on the real clock, and returns or throws as it does.
void runFibers(const std::function<void()>& main);

// These two, yieldIfBusy() and the random functions also work outside fibers.
Instant now();
Time wallClock();
void sleepFor(Duration duration);
// Lets every other ready fiber run, and polls for I/O.
void yield();
// For long computations: yields if this fiber has run for some milliseconds. Cheap.
void yieldIfBusy();

// Cryptographically strong, except under a simulator.
Bytes randomBytes(size_t size);
uint64_t randomNumber();
// 16 hexadecimal digits that nobody else will draw.
std::string randomName();

// Runs a blocking call on a pool thread while other fibers go on, and rethrows what it throws.
// Cancellation waits for it, so it may use the caller's variables. It must not use fibers.
void offload(const std::function<void()>& call);

// Wait until a non-blocking descriptor is ready or has failed: at most one reader and one writer.
// False means that the timeout passed.
bool waitReadable(int fd, std::optional<Duration> timeout = std::nullopt);
bool waitWritable(int fd, std::optional<Duration> timeout = std::nullopt);

struct Fiber;
class Scheduler;

// A condition variable. It allocates nothing, and wakes in the order of arrival.
class Signal {
 public:
  void wait() { waitUntil(std::nullopt); }
  // False means that the timeout passed.
  bool waitFor(Duration timeout) { return waitUntil(now() + timeout); }
  template <typename Predicate>
  void await(Predicate ready) {
    while (!ready()) wait();
  }
  template <typename Predicate>
  bool awaitFor(Duration timeout, Predicate ready) {
    const Instant deadline = now() + timeout;
    while (!ready()) {
      if (!waitUntil(deadline)) return ready();
    }
    return true;
  }
  // Ignores cancellation, for waits that protect the caller's variables.
  void waitUncancellable();

  void notifyOne();
  void notifyAll() {
    while (!waiters_.empty()) notifyOne();
  }

 private:
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Waiter : Hook {
    Fiber* fiber = nullptr;
  };

  bool waitUntil(std::optional<Instant> deadline);

  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
};

// Owns fibers. Its destructor cancels them and waits, so declare it after whatever they use.
// The first exception in one of them cancels the rest, and is rethrown by wait().
class Group {
 public:
  Group() = default;
  Group(const Group&) = delete;
  Group& operator=(const Group&) = delete;
  ~Group();

  // The fiber starts once the caller waits. Its stack is 256 KiB, and reused: spawning is cheap.
  void spawn(std::function<void()> body);
  void wait();
  // Cancels the fibers that it has now. One that has not started never runs.
  void cancel();
  size_t size() const { return size_; }

 private:
  friend class Scheduler;

  Fiber* first_ = nullptr;
  size_t size_ = 0;
  std::exception_ptr failure_;
  Signal emptied_;
};

// Calls body(0) to body(count - 1), at most `width` at a time.
void parallelFor(size_t count, size_t width, const std::function<void(size_t)>& body);

// Runs the bodies side by side until one ends, cancels the others, and rethrows the first's exception.
void race(std::initializer_list<std::function<void()>> bodies);

// Runs `body`, and cancels it after `timeout`. False means that it was cancelled.
bool within(Duration timeout, const std::function<void()>& body);

}  // namespace sheaf
