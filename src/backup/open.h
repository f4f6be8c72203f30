#pragma once

// The start of a run: what it builds on, and whether it walks or starts from the log.

#include "backup/planner.h"

namespace sheaf {

void openBackupRun(Planner& run);
// After a gap in a log, the run starts over as a rescan.
void startOver(Planner& run);

}  // namespace sheaf
