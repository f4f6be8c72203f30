#pragma once

#include "engine/membership.h"
#include "engine/window_control.h"

namespace sheaf {

// The lead's hold on what a run asks of the source or target: its caps, and each server's window.
class Governor {
 public:
  explicit Governor(const Membership& jobs) : jobs_(jobs) {}

  // Never ends.
  void run();
  void limit(const Limits& limits);
  // After each of its messages.
  void hear(Member& member);
  // Whether the jobs have lately had to wait for a cap or a server, so that more of them would not help.
  bool holdsBack() const;
  // The same of every server, so that no work at all would go faster.
  bool isSaturated() const;

 private:
  void dealCredit();
  void shareWindows();

  const Membership& jobs_;
  std::optional<Limits> limits_;  // once they have been read
  CreditIssuer credit_;
  std::vector<WindowControl> windows_;  // by meter
  Signal heard_;
};

}  // namespace sheaf
