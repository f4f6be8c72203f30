#pragma once

// A rescan takes a listing to be of its beginning if the directory's status is still the old one afterwards. That is
// not enough in two cases. Where ids stand for paths, another directory may have had the path just then. And a status
// from a cache may be older than the listing. So kUnconfirmedTable holds the directories that must be asked later, each
// after all below it, as in backup/relist/ways.cpp. What a night leaves of them goes to the next, and until none is
// left the look proves nothing.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// Whether those directories stand between the look and its proof.
bool awaitsConfirmation(const Planner& run);
bool hasConfirmedAny(const Planner& run);

// For the table of stages.
bool confirmsTonight(Planner& run);
void planRankingUnconfirmed(Planner& run);
void planConfirming(Planner& run);
void endConfirming(Planner& run);

void addConfirmingTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
