#pragma once

// Editors and rsync save a file by renaming a new one over it. If the new one cannot be read, for whatever reason, it
// gets the copy that its path had in the last snapshot, marked as old. So a name keeps its last good version.
// backup/keep/last_entries.h does the same for directories.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// For a name that goes from `held` to `row`. A stand-in's successor may stay unread with no further try, and only
// tonight's notes lead to last copies.
void renewSkip(Walk& walk, const std::optional<NameRow>& held, const NameRow& row, Step& step);

// A row in the table of stages, once all names are settled.
bool mayLackCopies(Planner& run);
void planLastCopies(Planner& run);

void addLastCopyTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
