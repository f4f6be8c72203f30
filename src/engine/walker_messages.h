#pragma once

// What a job daemon and one of its walkers say to each other, one message to a frame.

#include "engine/cache/read_messages.h"
#include "engine/output.h"

namespace sheaf {

// A task that a walker holds. The daemon draws odd numbers, and the walker even ones.
struct HeldTask {
  uint64_t number = 0;
  Task task;
  bool salvage = false;
};

// The daemon's first message.
struct WalkerSetup {
  std::string run;
  std::string kind;
  Bytes parameters;
  uint64_t report_interval_ms = 0;
  // Run one task at a time for a while, naming each first, to find one that kills walkers.
  bool isolating = false;
  Hangs hangs = Hangs::kNone;
  bool has_cache = false;
  uint64_t walkers = 1;  // in its pool
};

struct WalkerOrder {
  std::optional<Bytes> stage;  // an encoded Stage; only to a walker without tasks
  std::vector<HeldTask> tasks;
  bool share = false;  // hand back half of the queue, as soon as there is one
  bool report_now = false;
  Limits limits;
  Credit credit;
  std::vector<WindowShare> windows;
  std::vector<uint64_t> stored_slots;  // of the shared memory, which the walker may use again
  OutageOrder outages;
  std::optional<uint64_t> intake;   // for Intake::limitTo()
  std::vector<ReadAnswer> answers;  // an order with these says nothing else
};

// The change to a walker's tasks, with all that the finished ones wrote. The objects that it refers
// to were sent before it, so any prefix of a walker's messages is consistent.
struct Report {
  std::vector<uint64_t> finished;
  std::vector<HeldTask> created;
  std::vector<uint64_t> returned;
  Results results;
  PackedRows rows;        // for the daemon to seal
  uint64_t starting = 0;  // from an isolating walker: the task that it runs next
};

struct Failure {
  Fault fault = Fault::kFailed;
  std::string message;
};

// An object that lies in the shared memory, and not in a frame's payload.
struct SharedObject {
  uint64_t slot = 0;
  uint64_t size = 0;
};

// With nothing else set, a sign of life.
struct WalkerMessage {
  uint64_t queued = 0;
  uint64_t running = 0;
  uint64_t tasks_run = 0;
  bool ready = false;
  std::string object;  // the key of the frame's payload, or of `shared`
  std::optional<SharedObject> shared;
  std::optional<Report> report;
  std::optional<Failure> failure;  // kUnavailable passes; any other stops the job
  std::optional<CreditRequest> credit;
  std::optional<std::vector<Delays>> delays;
  // Waiting tasks that the daemon knows. Handing these back needs no report, and so seals nothing.
  std::vector<uint64_t> returned;
  bool running_dry = false;       // its queue is empty, and it has room for more
  std::string warning;            // for the user
  uint64_t blocked_ms = 0;        // see longestBlockingCall()
  bool waits_with_limit = false;  // see LimitedWait
  bool held_up = false;           // see Worker::isHeldUp(); it has reported all that it has finished
  OutageNews outages;
  std::vector<AskedRead> reads;
  bool is_out_of_memory = false;  // its last message
};

// Removes every `stride`-th task, starting with the oldest. Old tasks are the large ones, so this
// splits the work more evenly than cutting the queue in two would.
template <typename Queue>
std::vector<typename Queue::value_type> takeEvery(Queue& queue, size_t stride) {
  std::vector<typename Queue::value_type> taken;
  Queue kept;
  size_t index = 0;
  for (auto& element : queue) {
    if (index++ % stride == 0) {
      taken.push_back(std::move(element));
    } else {
      kept.push_back(std::move(element));
    }
  }
  queue = std::move(kept);
  return taken;
}

}  // namespace sheaf
