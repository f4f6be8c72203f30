#include "engine/uplink.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

namespace sheaf {
namespace {

// One write can take many seconds, and its bytes count only at its end.
constexpr double kMemorySeconds = 60;

}  // namespace

void Uplink::carry(uint64_t bytes, absl::FunctionRef<void()> write) {
  {
    catchUp();
    if (writes_++ == 0) busy_since_ = now();
    const absl::Cleanup leave = [this] {
      catchUp();
      --writes_;
    };
    write();
  }
  bytes_ += static_cast<double>(bytes);
  queued_ -= std::min(queued_, bytes);
  changed_();
}

uint64_t Uplink::bytesIn(Duration span) {
  catchUp();
  return static_cast<uint64_t>(std::min(bytes_ / seconds_ * toSeconds(span), 0x1p60));
}

void Uplink::catchUp() {
  const Instant time = now();
  const double passed = toSeconds(time - std::exchange(counted_until_, time));
  if (isIdle()) return;
  const double kept = std::exp(-passed / kMemorySeconds);
  bytes_ *= kept;
  seconds_ = seconds_ * kept + kMemorySeconds * (1 - kept);
}

}  // namespace sheaf
