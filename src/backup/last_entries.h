#pragma once

// A directory that cannot be listed keeps the entries that it had. One that is new, or has a new id, had none. So it
// inherits those that its path had in the last snapshot, with all below them, and they are kept like any that a run has
// not seen (backup/walk/unseen.h). The same goes for one name of such a directory that cannot be looked up.

#include "backup/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A part of planLastCopies().
void planLastEntries(Planner& run);

void addLastEntryTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
