#pragma once

// When a run must end. It lies in the ledger under the run's id, so it holds without the command that gave it, and for
// no other run.

#include "engine/run.h"
#include "engine/window_control.h"

namespace sheaf {

// What the counter "files" will be once the run has done the work that it knows of. The program sets it as it plans.
constexpr std::string_view kFilesDueCounter = "files_due";

struct Deadline {
  // By the run's clock (engine/run_clock.h). The jobs that are at work at the end stop then.
  struct Window {
    Time begin;
    Time end;
    bool winds_down = false;  // the program is told ahead of the end, and can end early
    bool operator==(const Window&) const = default;
  };
  std::optional<Window> window;
  bool closes_at_once = false;
  // How long a silent server is waited for, unless that is as the run began. Zero is for a night without an end.
  std::optional<uint64_t> patience_ms;
  // As the driver has found it necessary, by the end that it expects.
  Pace haste = Pace::kUsual;

  // What a run that has saved so many files should do at `time`, if each of its walkers has so many `outstanding`.
  WindDown windDown(Time time, uint64_t files, uint64_t outstanding = 0) const;
  // How hard it must push at `time`, so that sparing users does not make it miss its end.
  Pace paceAt(Time time) const;
  // Raises `haste` by a step, if a run that has so much `left` to do is late. Returns for how long to try that step.
  Duration hurryIfLate(Time time, Duration left);
  // The run's clock stands still while no job works, and the night does not. With no driver to ask, a machine's `own`
  // time tells for how long, if it lies inside the window.
  Duration idleTime(Time time, Time own) const;
  // Whether a night is over by the `own` time, and yet would read on by the run's.
  bool seemsOver(Time time, Time own) const;
  void hasten(Duration span);
  bool operator==(const Deadline&) const = default;
};

// One that is damaged counts as none.
Deadline readDeadline(Workspace& workspace, const std::string& run);
void changeDeadline(Workspace& workspace, const std::string& run, const std::function<void(Deadline&)>& change);

}  // namespace sheaf
