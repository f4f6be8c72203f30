#pragma once

// Counting the notes that a snapshot keeps. The seal's tasks do that in counters, and the lead makes a Tally of those.

#include <set>

#include "backup/run/planner.h"

namespace sheaf {

class NoteCounter {
 public:
  NoteCounter(BackupContext& context, const Stage& stage);

  // `bytes` is the size of the note's object. One that is pending is also handed on to the next run.
  void add(const Note& note, uint64_t bytes, Step& step);

 private:
  void addPending(const Note& note, uint64_t bytes, Step& step);

  ObjectId root_;
  TableReader earlier_;
  Time run_began_;
  std::set<std::string> counter_names_;  // steps only refer to them
};

// For an object whose present contents the snapshot lacks, unless it is pending.
void countSkippedBytes(const ObjectRecord& record, Step& step);

// Once the audit has passed: sets the verdict, and all that `info` says of what is skipped or pending.
void describeLacks(const Planner& run, SnapshotInfo& info);
// Whether a listing or a lookup is among its errors.
bool errorsHideNames(const Planner& run);

}  // namespace sheaf
