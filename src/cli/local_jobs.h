#pragma once

#include "cli/launch.h"
#include "engine/frame.h"

namespace sheaf {

// The job processes that one command runs on this machine. One that dies is replaced. One that the machine has no
// room for rests while the others work, and only the last one fails.
class LocalJobs {
 public:
  LocalJobs(std::vector<JobLaunch> launches, std::function<void(const Notice&)> show);

  // Returns when the run has ended, a job has failed, or all have stopped: the last message says which.
  JobMessage run();
  void stop(bool all);

 private:
  void keepRunning(JobLaunch launch);
  std::optional<JobMessage> runOnce(const JobLaunch& launch);
  void rest(const Failure& shortage, int& last_tries);
  JobMessage converse(Stream& stream, const JobLaunch& launch);

  std::vector<JobLaunch> launches_;
  std::function<void(const Notice&)> show_;
  std::optional<JobStop> stop_;
  JobMessage outcome_;
  size_t running_ = 0;
  size_t resting_ = 0;  // among those
  bool watched_to_the_end_ = false;
  Signal changed_;
};

}  // namespace sheaf
