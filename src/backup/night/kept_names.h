#pragma once

// A look without a lasting log keeps the names that it has seen gone while any others are pending, which can be for
// many nights (backup/keep/last_places.h). An object may come back in that time, so the night that drops a name asks
// again.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"

namespace sheaf {

// For the table of stages.
bool dropsKeptNames(Planner& run);
void planAskingForKept(Planner& run);

void runAskingForKept(Walk& walk, const KeyRange& range, Step& step);

}  // namespace sheaf
