#pragma once

// The rolling rescan beside a night from the log (journal/the-sweep-beside-the-night.md).
//
// Background tasks compare the share with the last snapshot from the night's first moment, so each logged change is
// among their findings. Once the catalog is sealed, a finding is struck if the night has taken that object or name, or
// if a record since the first cut makes the next night do so. Usually none is left, and the run publishes. Otherwise it
// goes back to where it was before it read the late records, reviews what is left, and settles and seals again.

#include "backup/walk/plan.h"

namespace sheaf {

// The rows in the table of stages, in their order.
bool sweepsBeside(Planner& run);
void planSweepBeside(Planner& run);
// Those with too many names for the sweep are reviewed in a stage.
bool mayHaveLargeDirectories(Planner& run);
void planLargeDirectories(Planner& run);
void keepWayBack(Planner& run);
void giveUpSweepIfInVain(Planner& run);
void readSinceFirstCut(Planner& run);
void mergeForStriking(Planner& run);
void planStriking(Planner& run);
// It leaves findings only if it has gone back.
void endSweepBeside(Planner& run);
void planReviewingFindings(Planner& run);

// The share stays due.
void giveUpSweep(Planner& run);

void addBesideTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
