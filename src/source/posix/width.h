#pragma once

// How many calls one process has at a server at once. A distant server needs many to be kept busy, and at a busy one
// more would only queue before its users'. So the width doubles for as long as that makes the calls less than a factor
// of √2 slower (journal/runs-of-entries.md).

#include "base/budget.h"

namespace sheaf::posix {

class Width {
 public:
  static constexpr size_t kLeast = 32;
  static constexpr size_t kMost = 128;

  // Waits for room. The call must end before the lease does.
  [[nodiscard]] Budget::Lease enter();
  void noteCall(Duration took);
  size_t now() const { return width_; }

 private:
  void decide(Duration mean);

  Budget room_{kMost};
  size_t width_ = kLeast;
  // Since the last decision.
  size_t calls_ = 0;
  size_t waits_ = 0;
  Duration sum_{};
  Duration narrow_mean_{};  // of calls at the least width
  int decisions_to_rest_ = 0;
};

}  // namespace sheaf::posix
