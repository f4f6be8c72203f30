#pragma once

// What ends a command before its work is done: SIGINT, SIGTERM, and the time of --stop-at.

#include "base/fiber.h"
#include "runner/caller.h"

namespace sheaf {

constexpr const char* kInterrupted = "interrupted";
constexpr const char* kOutOfTime = "stopped at the time that --stop-at gave";

// What must be done before and after a run, such as making and releasing its view, may take this much longer.
constexpr Duration kOvertime = 15s;

// While one exists, the first SIGINT or SIGTERM is an event; the second ends the process. A closed pipe only loses
// output. They do not nest.
class Interruption {
 public:
  Interruption();
  ~Interruption();

  static void wait();
  // For a process that may get the same one both from its parent and from whoever sent it.
  static void takeRepeatsAsOne();

 private:
  void (*on_closed_pipe_)(int);
};

// A call to a mount that hangs cannot be cancelled. So a command has one of these, which ends it with exit code 4 if
// such a call holds it up well past its --stop-at. That is no worse than a kill.
class HangGuard {
 public:
  HangGuard();

  // Empty for no such time.
  static void stopAt(const std::string& stop_at);
  // It is called on a thread of its own.
  static void beforeEnd(void (*last_words)());

 private:
  Group beating_;
};

// For the waits of a command while no job of its own runs. Cancels `body` at an interrupt, or `overtime` after
// `stop_at` unless that is empty, and then sets `caller.stop_requested` and returns why.
std::optional<std::string> unlessStopped(Caller& caller, const std::string& stop_at, Duration overtime,
                                         const std::function<void()>& body);

}  // namespace sheaf
