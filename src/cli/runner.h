#pragma once

// Running a program on the engine from the command line: jobs, progress and interruption.

#include "cli/command.h"
#include "cli/runner_options.h"

namespace sheaf {

// Tells jobs and walkers how to make a kind of program. Define one beside its command.
struct ProgramKind {
  using Make = std::unique_ptr<Program> (*)(Repository& repository, ByteView parameters, Services& services);
  ProgramKind(const char* kind, Make make) noexcept;
  static Make find(const std::string& kind);
};

// A directory under the user's cache for this repository's runs, the same each time.
std::string defaultScratch(Session& session);

struct RunReport {
  Run run;            // closed if it finished; then `run.result` is the last stage's state
  Counters counters;  // the part of `run.counters` that this invocation added
  double seconds = 0;
  std::string failure;          // why it did not finish
  Exit exit = Exit::kComplete;  // kIncomplete or kFailed if it did not
};

// Holds a workspace, and drives runs in it.
class Runner {
 public:
  Runner(Session& session, RunnerOptions options);
  ~Runner();

  Workspace& workspace();
  // Starts jobs on this machine, shows progress, and returns when the run has ended, a job has met
  // a lasting error, or the user has interrupted. A scratch workspace whose run has ended is
  // emptied with the Runner, so the run's tables can be read until then.
  RunReport drive(const Run& run);
  // The same for a run that another command drives: it shows no progress, and empties no scratch.
  RunReport join(const Run& run);
  // Aborts the run, whose scratch then goes with the Runner. False if it was not open.
  bool abandon(const Run& run);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
