#pragma once

#include "engine/history.h"
#include "engine/host.h"
#include "engine/run.h"
#include "engine/run_clock.h"
#include "engine/timing.h"

namespace sheaf {

struct JobOptions {
  std::string name;  // unique, and telling to a user
  uint32_t walkers = 1;
  std::string listen;                         // "host:port", for the lead and the cache
  std::vector<std::string> advertised_hosts;  // how other jobs may reach that
  bool watches = false;                       // whether the host gets the run's notices
  uint64_t checkpoint_interval_ms = kDefaultCheckpointInterval / 1ms;
  ChartedCounters charted;
  uint64_t machine = randomNumber();  // equal for the jobs of one command, which share their mounts
  bool drives = true;                 // its command does, and so its clock is the run's (engine/run_clock.h)
};

class JobPort;

// A job daemon: works on whatever shard the lead assigns, and becomes the lead when there is none.
class Job {
 public:
  // The arguments must outlive it.
  Job(Workspace& workspace, const Run& run, JobOptions options, Host& host, const ProgramFactory& factory);
  ~Job();

  // Returns the run once it has ended, or nothing after a stop. A lasting error is thrown, and
  // leaves the run to other jobs.
  std::optional<Run> run();
  // Commits what has been done, and ends, within kStopPatience whatever the store does. With `all`, so do the
  // run's other jobs.
  void stop(bool all);

 private:
  // All that belongs to one epoch of the run, walkers included.
  class State;

  std::function<std::unique_ptr<State>(uint64_t epoch)> begin_;
  RunClock clock_;
  std::unique_ptr<JobPort> port_;
  std::optional<bool> stops_all_;  // once it is told to stop
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
