#pragma once

// An owner may have removed or rewritten secrets before opening their directory to others. So a night that leaves older
// entries pending also leaves the older rights to the directories above them, and lists those. If the new rights shut
// somebody out too, the files that the night has read below such a directory are withheld: they stay pending. After
// three such nights it gets its new rights, and its pending files lose their older copies.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// Whether the run has not read the true rights of what an earlier one has closed.
bool isStillClosed(Walk& walk, ObjectId id, const ObjectRecord& record);

// Rows in the table of stages.
bool mayShowOlderEntries(Planner& run);
void planKeepingOlderRights(Planner& run);
bool mayShowNewerFiles(Planner& run);
void planWithholding(Planner& run);
// Their last copies are older entries too.
bool hasWithheldFiles(Planner& run);
bool mayShowOlderCopies(Planner& run);
void planWithdrawingCopies(Planner& run);

// Then the last snapshot has the only copies of some pending files.
bool hasWithdrawnCopies(const Counters& counters);

void addOlderRightsTasks(TaskKinds& kinds, const Stage& stage, Walk& walk);

}  // namespace sheaf
