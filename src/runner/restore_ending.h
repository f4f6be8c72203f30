#pragma once

// How a restore ends: with a verdict, or given up.

#include "restore/restore.h"
#include "runner/runner.h"

namespace sheaf {

// It is given what goes through some remarks. They may be too many to hold.
using ShowRemarks = std::function<void(const RestoreParameters&, const std::function<void(const VisitRemark&)>&)>;

struct RestoreOutcome {
  RestoreParameters parameters;
  Exit exit = Exit::kComplete;
  Counters counters;
  uint64_t files_written = 0;  // by this invocation
  double seconds = 0;
  Costs costs;
};

void warnIfItFails(std::string_view consequence, const std::function<void()>& call);

// Whether this command has only closed the run, and so has seen nothing of the target.
bool hadEndedBefore(const RunReport& report);
// For a run that has ended. `scratch` is its workspace's.
void showRemarksOfRun(const RestoreParameters& parameters, SegmentCache& scratch, const Run& run,
                      const ShowRemarks& show);
// The verdict on a run that has ended or stopped. `doubt` is as in Resumed.
RestoreOutcome concludeRestore(Repository& repository, Target& target, const RestoreParameters& parameters,
                               const RunReport& report, const ShowRemarks& show, const std::string& doubt = {});
// Both of those, for a run that has ended under another command than its own.
RestoreOutcome concludeUnattended(Repository& repository, SegmentCache& scratch, const RunReport& report,
                                  const ShowRemarks& show);
// For a restore in order that has ended without its command. That may be long ago, and this a call for a new one, of
// the snapshot `asked`. It cannot tell, so it changes nothing, but it is complete only if the target is.
RestoreOutcome concludeLate(Repository& repository, Target& target, const RestoreParameters& parameters,
                            const std::string& asked, Counters counters, const ShowRemarks& show);

// Once the user has been told the outcome. If that is a verdict, the same command is from now on a new restore.
void closeRestore(Caller& caller, const RestoreOutcome& outcome);

// Calls `abandon`, which gives the run up or throws. The run's receipts then skip nothing, and its hold is released.
void giveUpRestore(Repository& repository, Workspace& scratch, const Run& run, const std::function<void()>& abandon);

}  // namespace sheaf
