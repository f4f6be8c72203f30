#pragma once

// The rolling rescan beside a night from the log (journal/the-sweep-beside-the-night.md).
//
// Background tasks compare the share with the last snapshot from the night's first moment, so each logged change is
// among their findings. Once the catalog is sealed, a finding is struck if the night has taken that object or name, or
// if a record since the first cut makes the next night do so. Usually none is left. Otherwise the snapshot names their
// stretches, and the next run reviews those in a stage. The command starts that run at once (runner/backup_night.cpp).

#include "backup/walk/plan.h"

namespace sheaf {

// The rows in the table of stages, in their order.
bool sweepsBeside(Planner& run);
void planSweepBeside(Planner& run);
// After the refresh.
void giveUpSweepIfCutShort(Planner& run);
void giveUpSweepIfInVain(Planner& run);
bool hasFindings(Planner& run);
void readSinceFirstCut(Planner& run);
void giveUpSweepIfNotWhole(Planner& run);
void mergeForStriking(Planner& run);
void planStriking(Planner& run);
void endSweepBeside(Planner& run);

// Whether the stage's tasks are given up once the run must close at once (engine/optional_work.h). Those between the
// seal and the last checks are, unless all of them together have less to do than a stage costs by itself.
bool givesWayToDeadline(const Stage& stage, const BackupState& state);

// The share stays due.
void giveUpSweep(Planner& run);

void addBesideTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
