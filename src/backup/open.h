#pragma once

// The start of a run: what it builds on, and whether it walks or starts from the log.

#include "backup/run/planner.h"

namespace sheaf {

void openBackupRun(Planner& run);
// RunFacts::revision. Up to release 0.3.0, which has none, nights could lose names that no log or list brings back.
constexpr uint64_t kNamesRevision = 1;
// Up to release 0.4.0, a hole was stored on the word of seeking alone.
constexpr uint64_t kHolesRevision = 2;

// Goes back to the last snapshot, for a rescan that finds the contents which the run has stored so far.
void startOver(Planner& run, const std::string& reason);
void startOverAfterGap(Planner& run);
void startOverAfterMiss(Planner& run);
// For a run that will count them all again.
void forgetSavedFiles(Stage& stage);

}  // namespace sheaf
