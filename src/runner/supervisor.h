#pragma once

#include "engine/frame.h"
#include "runner/processes.h"

namespace sheaf {

// Keeps the job processes of one command running on this machine. One that dies or falls silent is replaced. One that
// the machine has no room for waits while the others work, and only the last one fails.
class Supervisor {
 public:
  Supervisor(std::vector<JobLaunch> launches, std::function<void(const Notice&)> show);

  // Returns when the run has ended, a job has failed, or all have stopped: the last message says which.
  JobMessage run();
  // While that runs.
  void add(JobLaunch launch);
  void stop(bool all);

 private:
  void keepRunning(JobLaunch launch);
  std::optional<JobMessage> runOnce(const JobLaunch& launch);
  void waitForRoom(const Failure& shortage, int& last_tries);
  JobMessage converse(Stream& stream, const JobLaunch& launch);

  std::vector<JobLaunch> launches_;
  std::function<void(const Notice&)> show_;
  std::optional<JobStop> stop_;
  JobMessage outcome_;
  size_t running_ = 0;
  size_t waiting_ = 0;  // among those
  int most_silent_beats_ = 8;
  bool watched_to_the_end_ = false;
  Signal changed_;
  Group* jobs_ = nullptr;
};

}  // namespace sheaf
