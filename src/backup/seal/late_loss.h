#pragma once

// A run that has paused in its last stages may find a loss or a report of damage when it can neither audit again nor
// start over: it is winding down, or has no source. Its snapshot then lists the root as damaged, and is not complete.
// The next night finds which files those are.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

void noteLateLoss(Stage& stage);
void forgetLateLoss(Stage& stage);

// Once the ledger has the last stage, no stage can follow. So if that snapshot is complete, and the run finds such a
// loss, this stores a second manifest with that note. The store chooses the first only if it has had a vote
// (repository/ballots.h), and then it was published before the pause.
SnapshotInfo snapshotAfterPause(Planner last);

// A row in the table of stages.
bool hasLateLoss(Planner& run);
void planListingLateLoss(Planner& run);
void addLateLossTasks(TaskKinds& kinds, BackupContext& context, const Stage& stage, Walk& walk);

}  // namespace sheaf
