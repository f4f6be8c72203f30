#pragma once

// Running a program on this machine's share of the engine: opening the run, its jobs, and interruption.

#include "engine/costs.h"
#include "runner/caller.h"
#include "runner/open.h"
#include "runner/options.h"

namespace sheaf {

// A directory under the user's cache for this repository's runs, the same each time.
std::string defaultScratch(Caller& caller);

// Whether a command that met this fault is `incomplete`: repeating it is right, once the cause has been mended.
inline bool isResumable(Fault fault) {
  return fault == Fault::kNoSpace || fault == Fault::kUnavailable || fault == Fault::kExpired ||
         fault == Fault::kUnreadable || fault == Fault::kAway;
}

constexpr const char* kEndedWithoutTrace = "the run has ended, and only the command that began it can tell its verdict";

struct RunReport {
  Run run;            // closed if it finished; then `run.result` is the last stage's state
  Counters counters;  // the part of `run.counters` that this invocation added
  Counters earlier;   // of an outdated run that was finished first
  double seconds = 0;
  std::string failure;                // why it did not finish
  Exit exit = Exit::kComplete;        // kIncomplete or kFailed if it did not
  Costs costs;                        // of the whole run, if it finished
  bool lacks_room = false;            // that is why it did not
  bool met_fault = false;             // likewise, of any kind, and no request to stop
  bool met_earlier_deadline = false;  // of another command that drove the same backup
  bool lost_source = false;           // it was stopped for that as it was to wind down: see Runner::drive()
};

// Holds a workspace, and drives runs in it.
class Runner {
 public:
  Runner(Caller& caller, RunnerOptions options);
  ~Runner();

  Workspace& workspace();
  // See openOrResume().
  OpenedRun open(const RunRequest& request);
  // Starts jobs on this machine, shows progress, and returns when the run has ended, a job has met
  // a lasting error, or the user has interrupted. A scratch workspace whose run has ended is
  // emptied with the Runner, so the run's tables can be read until then.
  // No walker starts while the mount of its source is down, so none can wind down. With `mounted_source`, a path, a
  // backup that stands still for that by then is stopped.
  RunReport drive(const Run& run, const std::string& mounted_source = {});
  // The same, but the program is told to wind down at once. After `lost_source` it may take kOvertime longer.
  RunReport close(const Run& run);
  // Whether this process could take the run up with the parameters that it has.
  bool couldResume(const Run& run);
  // Like drive(), for a run that another command drives: it shows no progress, and discards no tables.
  RunReport join(const Run& run);
  // Gives the run up, and its scratch then goes with the Runner. False if it is no longer in the state that `run` has.
  bool abandon(const Run& run);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
