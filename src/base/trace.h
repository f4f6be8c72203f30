#pragma once

// A record of where a process's time goes, for bench/time_table.py. Nothing is decided by it, and all of this does
// nothing on a thread that has no Trace.

#include <memory>
#include <string>

#include "base/time.h"

namespace sheaf {

enum class Activity : uint8_t {
  kShard,
  kTask,
  kSourceCall,       // from the caller's side: with its wait for a window
  kMetadataRequest,  // a round trip; on a mount, a system call
  kDataRequest,
  kWindow,
  kStoreRead,
  kStoreWrite,
  kLedger,
  kBacklog,  // a walker starts no task until its job has taken what it has made
};

// While it lives, and if SHEAF_TRACE names a directory, this thread appends JSON lines to a file there. Four times a
// second it writes how long the activities took that have ended, and for how long it has slept with which under way.
class Trace {
 public:
  struct State;

  explicit Trace(std::string_view role);
  ~Trace();

 private:
  std::unique_ptr<State> state_;
};

// An activity, which is under way while this lives.
class Traced {
 public:
  explicit Traced(Activity activity);
  Traced(const Traced&) = delete;
  Traced& operator=(const Traced&) = delete;
  ~Traced();

 private:
  Activity activity_;
  Instant began_;
};

void traceLatency(Activity activity, Duration took);
void traceSleep(Duration slept);
// A line of its own, about the stage with that stamp. The words are the program's, and need no quoting.
void traceEvent(std::string_view event, uint64_t stamp, std::string_view name);

}  // namespace sheaf
