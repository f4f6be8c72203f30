#pragma once

#include "engine/records.h"
#include "engine/timing.h"

namespace sheaf {

// Where a run stands, by the ledger alone: it needs no job to be alive.
struct RunSurvey {
  static constexpr std::string_view kEnded = "ended";  // the phase of a run that is no longer live

  std::string phase;
  std::string lead;   // the job that had the role last
  Counters counters;  // all that is acknowledged
  std::vector<ShardState> open;
  size_t shards_done = 0;
  bool decided = false;
};

RunSurvey surveyRun(Workspace& workspace, const Run& run);
// Whether a lead renews its record, which takes some time to tell.
bool isRunning(Workspace& workspace, const Run& run, Duration patience = kLeadLapse);
// The same, with time for a run that has just been opened to get its first lead.
bool isRunningOrStarting(Workspace& workspace, const Run& run);

}  // namespace sheaf
