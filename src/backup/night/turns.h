#pragma once

// The projects' turns in a rescan (backup/night/long_rescan.h, journal/turns.md).
//
// Turns get the first half of the night, and what is outstanding the second. Either gets what the other leaves. If the
// last look took several nights, the projects go in batches, those that were saved longest ago first. Otherwise all are
// one batch. A turn that is cut short goes on where it ended, tonight or on the next night.
//
// A turn is *long* if its project has more entries than the turns get through in a night. Those come last. While the
// rescan waits for one, or for what is outstanding, up to half of each night goes to further turns of the others.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// The rows in the table of stages, in their order.
bool takesTurnsInOrder(Planner& run);
void planTurnOrder(Planner& run);
bool hasTurnsDue(Planner& run);
void planTurns(Planner& run);
void endTurns(Planner& run);
void endOutstandingWork(Planner& run);
bool hasTurnsLeft(Planner& run);

void addTurnTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
