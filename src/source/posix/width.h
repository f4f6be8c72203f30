#pragma once

// How many calls one process has at a server at once. A distant server needs many to be kept busy, and at a busy one
// more would only queue before its users'. So the width doubles for as long as that makes the calls less than a factor
// of √2 slower (journal/runs-of-entries.md).

#include <absl/cleanup/cleanup.h>

#include <vector>

#include "base/budget.h"

namespace sheaf::posix {

class Width {
 public:
  static constexpr size_t kLeast = 32;
  static constexpr size_t kMost = 128;

  // Waits for room, in the order of arrival, and holds it until the result is destroyed.
  [[nodiscard]] auto enter() {
    awaitRoom();
    return absl::Cleanup([this] {
      --in_flight_;
      freed_.notifyOne();
    });
  }
  void noteCall(Duration took);

 private:
  void awaitRoom();
  void decide(Duration mean);

  Budget turn_{1};
  Signal freed_;
  size_t in_flight_ = 0;
  size_t width_ = kLeast;
  // Since the last decision.
  size_t calls_ = 0;
  size_t waits_ = 0;
  Duration sum_{};
  std::vector<Duration> narrower_means_;  // of calls at each lesser width
  int decisions_to_rest_ = 0;
};

}  // namespace sheaf::posix
