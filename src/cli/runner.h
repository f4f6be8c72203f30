#pragma once

// Running a program on the engine from the command line: jobs, progress and interruption.

#include "cli/command.h"
#include "engine/run.h"

namespace sheaf {

// Tells jobs and walkers how to make a kind of program. Define one beside its command.
struct ProgramKind {
  using Make = std::unique_ptr<Program> (*)(Repository& repository, ByteView parameters, Services& services);
  ProgramKind(const char* kind, Make make) noexcept;
  static Make find(const std::string& kind);
};

struct RunnerOptions {
  unsigned jobs = 0;     // 0: as the machine suggests
  unsigned walkers = 0;  // in each job; likewise
  std::string listen;    // the address for other machines' jobs
  std::string stop_at;
  // A directory or "s3:" location for the workspace; empty for the repository itself.
  std::string scratch;
};

// --jobs, --walkers, --listen and --stop-at.
void addRunnerOptions(CLI::App& app, RunnerOptions& options);
// A directory under the user's cache for the run called `name`, the same each time.
std::string defaultScratch(Session& session, const std::string& name);

struct RunReport {
  Run run;            // closed if it finished; then `run.result` is the last stage's state
  Counters counters;  // the part of `run.counters` that this invocation added
  double seconds = 0;
  std::string failure;  // why it did not finish
  Exit exit = Exit::kComplete;  // kIncomplete or kFailed if it did not
};

// Holds a workspace, and drives runs in it.
class Runner {
 public:
  Runner(Session& session, RunnerOptions options);
  ~Runner();

  Workspace& workspace();
  // Starts jobs on this machine, shows progress, and returns when the run has ended, a job has met
  // a lasting error, or the user has interrupted. A scratch workspace is removed once the run ends.
  RunReport drive(const Run& run);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
