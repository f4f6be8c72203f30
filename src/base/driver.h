#pragma once

// The seam between fibers and the outside world. The real driver is epoll and a thread pool; a
// simulator brings its own, with a clock that jumps.

#include <memory>
#include <vector>

#include "base/fiber.h"

namespace sheaf {

// Clocks and randomness: the machine's, unless they are overridden.
class Environment {
 public:
  virtual ~Environment() = default;
  virtual Instant now();
  virtual Time wallClock();
  virtual void fillRandom(char* out, size_t size);
};

Environment& systemEnvironment();

class Driver : public Environment {
 public:
  virtual void offload(const std::function<void()>& call) = 0;
  virtual bool waitDescriptor(int fd, bool writing, std::optional<Duration> timeout) = 0;
  // Whether a fiber that computes has held the thread for too long since the last poll().
  virtual bool overdue() = 0;
  // Wakes the fibers whose events have come, waiting for one until `deadline`. A deadline in the
  // past only looks. Without one, no fiber is ready or asleep.
  virtual void poll(std::optional<Instant> deadline) = 0;
};

std::unique_ptr<Driver> makeSystemDriver();
// A clock that jumps to the next deadline, seeded randomness, offloads run in place, and no
// descriptors. A deadlock throws.
std::unique_ptr<Driver> makeVirtualDriver(uint64_t seed);

void runFibers(Driver& driver, const std::function<void()>& main);

// A simulated process: the fiber that entered it, and all that are spawned from there.
class Domain {
 public:
  void enter();
  // Its fibers do not run until resume(). They must run to end, so resume before cancelling.
  void pause() { paused_ = true; }
  void resume();
  // The domain of the running fiber, if it has one.
  static Domain* current();

 private:
  friend class Scheduler;

  bool paused_ = false;
  std::vector<Fiber*> held_;
};

}  // namespace sheaf
