#pragma once

// Who did what in a run, and when. It is for reports alone: times are each job's own clock.

#include "base/time.h"
#include "engine/run.h"

namespace sheaf {

// The time that one job spent on one shard, up to its last checkpoint.
struct Stint {
  enum Origin : uint8_t { kDealt, kStolen, kTakenOver };
  // What the stint had read by then.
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

using History = std::vector<Stint>;

// Appends a sample, thinning out the earlier ones of a long stint.
void addSample(Stint& stint, const Stint::Sample& sample);
// Appends stints, dropping the shortest ones of a very large run.
void addHistory(History& history, const History& more);

// Under "history/<run>/".
void saveHistory(Store& store, Sealer& sealer, const std::string& run, const History& history);
// Empty if the run left none.
History loadHistory(Store& store, Sealer& sealer, const std::string& run);

}  // namespace sheaf
