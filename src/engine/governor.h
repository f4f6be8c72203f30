#pragma once

#include "engine/membership.h"
#include "engine/window_control.h"
#include "engine/window_split.h"

namespace sheaf {

// The lead's hold on what a run asks of the source or target: its caps, and each server's window.
class Governor {
 public:
  explicit Governor(const Membership& jobs) : jobs_(jobs) {}

  // Never ends.
  void run();
  void limit(const Limits& limits);
  // For a deadline.
  void hurry(Pace haste) { haste_ = haste; }
  // The hardest pace that a deadline has asked for while a window held the run back.
  Pace hastiest() const { return hastiest_; }
  // After each of its messages.
  void hear(Member& member);
  // Whether the lane's jobs have lately had to wait for a cap, so that more of them would not help.
  bool lacksCredit(Lane lane) const { return credit_.scarce(lane); }
  // The same of a cap or a server.
  bool holdsBack(Lane lane) const;
  // The same of every server, so that no work at all would go faster.
  bool isSaturated(Lane lane) const;

 private:
  void dealCredit();
  void findNearest();
  void shareWindows();
  bool isCongested(Meter meter, Lane lane) const;

  const Membership& jobs_;
  std::optional<Limits> limits_;  // once they have been read
  Pace haste_ = Pace::kUsual;
  Pace hastiest_ = Pace::kUsual;
  CreditIssuer credit_;
  std::vector<WindowControl> windows_;  // by meter
  std::vector<WindowSplit> splits_;     // likewise
  std::vector<double> nearest_;         // likewise; see Distance
  Signal heard_;
};

}  // namespace sheaf
