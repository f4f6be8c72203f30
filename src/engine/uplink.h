#pragma once

#include <absl/functional/function_ref.h>

#include "base/fiber.h"

namespace sheaf {

// How fast a job's writes reach the store, and how much waits for that.
class Uplink {
 public:
  // `changed` is called after each write.
  explicit Uplink(std::function<void()> changed) : changed_(std::move(changed)) {}

  void queue(uint64_t bytes) { queued_ += bytes; }
  // For when all has been stored or given up.
  void clearQueue() { queued_ = 0; }
  uint64_t queuedBytes() const { return queued_; }

  // Times a call that stores so many of the queued bytes.
  void carry(uint64_t bytes, absl::FunctionRef<void()> write);
  bool isIdle() const { return writes_ == 0; }
  // Without a break.
  Duration busyTime() const { return isIdle() ? Duration() : now() - busy_since_; }
  // At the rate that it has lately had while it was not idle.
  uint64_t bytesIn(Duration span);

 private:
  void catchUp();

  std::function<void()> changed_;
  uint64_t queued_ = 0;
  size_t writes_ = 0;
  // Both fade. Until it is known better, the link counts as slow.
  double bytes_ = 200 * kKiB;
  double seconds_ = 0.1;
  Instant busy_since_;
  Instant counted_until_ = now();
};

}  // namespace sheaf
