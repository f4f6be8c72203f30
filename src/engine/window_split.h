#pragma once

#include "base/window.h"

namespace sheaf {

// Divides one server's window between the lanes. The stage may use all of it, and background tasks get what it does not
// use.
class WindowSplit {
 public:
  void hearOfStage(const Delays& delays, double weight = 1);
  // `window` is all of it, and `time` the lead's. Without background tasks at the server, the stage's share is left as
  // it is.
  void tick(const WindowShare& window, Duration time, size_t stage_walkers, bool has_background_tasks);
  // Each takes what a walker would get if its lane had the window to itself.
  WindowShare ofStage(const WindowShare& whole) const { return scaled(whole, stage_part_); }
  WindowShare ofBackgroundTasks(const WindowShare& whole) const { return scaled(whole, background_tasks_part_); }
  // Whether a full window has lately held back only background tasks, so that more of the stage's work would fit.
  bool sparesStage() const;

 private:
  static WindowShare scaled(WindowShare share, double part);

  double stage_us_ = 0;  // the sum of its delays since the last tick
  bool is_held_back_ = false;
  Instant ticked_at_ = now();
  Instant held_back_at_ = Instant::min();
  double in_flight_ = 0;  // the stage's, smoothed
  double allowed_ = 1;    // the part of the window that its dips have left, likewise
  double stage_part_ = 1;
  double background_tasks_part_ = 1;
  bool has_background_tasks_ = false;
};

}  // namespace sheaf
