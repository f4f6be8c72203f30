#pragma once

#include "engine/job.h"

namespace sheaf {

struct RunnerOptions {
  unsigned jobs = 0;     // 0: as the machine suggests
  unsigned walkers = 0;  // in each job; likewise
  std::string listen;    // the address for other machines' jobs
  std::string stop_at;
  // A directory or "s3:" location for the workspace; empty for the repository itself. Its ledger is
  // inside a directory, and is the repository's for S3.
  std::string scratch;
  double checkpoint_seconds = toSeconds(kDefaultCheckpointInterval);
  bool winds_down = false;   // the program is told ahead of `stop_at`, and can end early
  uint64_t patience_ms = 0;  // of a backup, with a silent server. It follows from `stop_at`.
};

// The host and the port of a value of --listen. Throws Error(kUsage).
std::pair<std::string, unsigned> splitAddress(const std::string& address);
// This machine's jobs, for so many of its cores, or all. They listen on loopback alone if no other machine can reach
// `ledger`.
std::vector<JobOptions> planJobs(const RunnerOptions& options, const std::string& ledger, unsigned cores = 0);
// What --stop-at counts from: the first call, so all runs of a command share it. Its processes may too.
struct NightStart {
  int64_t wall_seconds = wallClock().seconds;
  int64_t steady_ns = now().time_since_epoch() / 1ns;
};
NightStart& nightStart();
// How long it is until the value of --stop-at.
Duration timeUntil(const std::string& text);
// How long it was then.
Duration lengthOfNight(const std::string& text);
// HH:MM, or HH:MM:SS.
bool isTimeOfDay(const std::string& text);

}  // namespace sheaf
