#pragma once

// A directory that cannot be listed keeps the entries that it had. One that is new, or has a new id, had none. So it
// inherits those that its path had in the last snapshot, with all below them, and they are kept like any that a run has
// not seen (backup/walk/unseen.h). The same goes for one name of such a directory that cannot be looked up.
// Where all ids are new, as on another filesystem, so does a directory that a short night has not come to.
// On a mount that denies names (backup/walk/absences.h), each directory gets back those that the run has dropped.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// Whether a directory of the last snapshot only stands for its path.
bool wasInherited(Walk& walk, ObjectId directory);
// For one that has lost its name while names are pending. It goes on to the heir of the one that held it, if that has
// not been listed, so that no night copies all below it again. False if it is to be dropped.
bool passOnToHeir(Walk& walk, ObjectId directory, Step& step);

// A part of planLastCopies().
void planLastEntries(Planner& run);

void addLastEntryTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
