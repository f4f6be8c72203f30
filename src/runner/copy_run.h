#pragma once

// One pull: holding the origin's snapshots, driving the copy's run, and finding what it has left out.

#include "format/upkeep.h"
#include "runner/runner.h"
#include "upkeep/copy/copy.h"

namespace sheaf {

struct CopyRequest {
  std::string source;  // empty for all
  CopyGuards guards;   // `vault` makes it one; one that is stays so
  LimitOptions limits;
  RunnerOptions runner;
};

struct CopyOutcome {
  RunReport report;
  std::map<std::string, std::string> refusals;  // by source: why nothing of it was taken
  // The rest is known only if the run has finished.
  std::vector<Hold> alarms;                        // of a vault: all that stand, of whichever pull
  size_t holds = 0;                                // that the copy has taken over
  std::vector<Listed> passed_over;                 // the copy never had them, and has a later one
  std::map<std::string, DamagedSnapshot> damaged;  // by id: those that this pull has left out
  bool is_behind = false;                          // it has no later one than some of those
  std::vector<SiftedSnapshot> sifted;
  std::vector<Hold> last_sound;        // of the snapshots that may have the files whose last copies those lack
  std::vector<SnapshotInfo> declined;  // extracts that could undo an erasure
};

// `origin` does without its ledger.
CopyOutcome runCopy(Repository& origin, Caller& destination, CopyRequest request);
// Of a closed run that another command began.
CopyOutcome reviewJoinedCopy(Repository& copy, const RunReport& report);

}  // namespace sheaf
