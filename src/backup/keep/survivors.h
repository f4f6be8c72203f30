#pragma once

// What moves into a directory that cannot be listed loses its name, as if it had been deleted. Where ids can be opened
// the run asks. What may still be in the source is put back as the last snapshot had it, and is listed as hidden. It is
// kept like all that a run has not seen (backup/walk/unseen.h), and each night asks again.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A row in the table of stages, once all names are arbitrated.
bool mayHaveSurvivors(Planner& run);
void planSurvivors(Planner& run);

void addSurvivorTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
