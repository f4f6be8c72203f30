#pragma once

// Who did what in a run, and when. It is for reports alone: times are each job's own clock.

#include "base/time.h"
#include "engine/costs.h"
#include "engine/run.h"

namespace sheaf {

// The time that one job spent on one shard, up to its last checkpoint.
struct WorkPeriod {
  enum Origin : uint8_t { kDealt, kStolen, kTakenOver };
  // What the period had read by then.
  struct Sample {
    Time time;
    uint64_t files = 0;
    uint64_t bytes = 0;
  };
  std::string job;
  std::string phase;
  Origin origin = kDealt;
  Time started;
  std::vector<Sample> samples;  // at least one
};

// The program's counters that a sample's `files` and `bytes` follow.
struct ChartedCounters {
  std::string files = "files_read";
  std::string bytes = "bytes_read";
};

using History = std::vector<WorkPeriod>;

// Appends a sample, thinning out the earlier ones of a long period.
void addSample(WorkPeriod& period, const WorkPeriod::Sample& sample);
// Appends periods, dropping the shortest ones of a very large run.
void addHistory(History& history, const History& more);

// What a run leaves of itself.
struct RunHistory {
  History periods;
  Costs costs;  // none up to release 0.4.0
};

// Under "history/<run>/".
void saveHistory(Store& store, Sealer& sealer, const std::string& run, const RunHistory& history);
// Empty if the run left none.
RunHistory loadHistory(Store& store, Sealer& sealer, const std::string& run);

}  // namespace sheaf
