#pragma once

// Editors and rsync save a file by renaming a new one over it. If the new one cannot be read, for whatever reason, it
// gets the copy that its path had in the last snapshot, marked as old. So a name keeps its last good version.
// backup/keep/last_entries.h does the same for directories.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A row in the table of stages, once all names are arbitrated.
bool mayLackCopies(Planner& run);
void planLastCopies(Planner& run);

void addLastCopyTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
