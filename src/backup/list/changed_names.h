#pragma once

// What follows from the names that a list has led a run to change. A list may be older than what the run reads, so a
// directory that it finds gone may have moved to a place of which no hint tells.

#include "backup/walk/plan.h"

namespace sheaf {

// The rows in the table of stages, in their order.
// A view is surveyed like a live tree (backup/relist/survey.cpp) if a saved directory is left without a name,
// unless its list is exact.
bool mayHaveDroppedDirectories(Planner& run);
void planFindingNameless(Planner& run);
// In a look, each such name takes the proof from its project.
bool changedNamesInRescan(Planner& run);
void planMarkingChangedProjects(Planner& run);

void addChangedNameTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
