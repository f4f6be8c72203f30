#pragma once

// What a snapshot says of the work that its run has left.

#include <set>

#include "backup/run/planner.h"

namespace sheaf {

class PendingTally {
 public:
  PendingTally(BackupContext& context, const Stage& stage);
  // Counts a note that isPending(), and hands its object on to the next run.
  void add(const Note& note, uint64_t bytes, Step& step);

 private:
  TableReader earlier_;
  Time run_began_;
  std::set<std::string> counter_names_;  // steps only refer to them
};

// Once the audit has passed: fills in what is pending, and what the next run must know of it.
void describePending(Planner& run, Snapshot& snapshot, BackupResume& resume);

}  // namespace sheaf
