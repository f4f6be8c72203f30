#pragma once

// The start of a run: what it builds on, and whether it walks or starts from the log.

#include "backup/run/planner.h"

namespace sheaf {

void openBackupRun(Planner& run);

// Goes back to the last snapshot, for a rescan that finds the contents which the run has stored so far.
void startOver(Planner& run, const std::string& reason);
void startOverAfterGap(Planner& run);
void startOverAfterMiss(Planner& run);
// A new walk makes a new catalog. Throws Error(kDamaged) if that has been tried often enough.
void startOverAfterFailedSeal(Planner& run);
// For a run that will count them all again.
void forgetSavedFiles(Stage& stage);

}  // namespace sheaf
