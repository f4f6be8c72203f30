#pragma once

// Whether a snapshot has a `~lost` (backup/keep/lost.h), and of which nights.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A row in the table of stages, once the notes are counted and the projects have their rows.
bool mayHaveMissedMoves(Planner& run);
void planKeepingLost(Planner& run);

void addKeepingLostTasks(TaskKinds& kinds, BackupContext& context, const Stage& stage, Walk& walk);

}  // namespace sheaf
