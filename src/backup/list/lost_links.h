#pragma once

// A list may name only one link of a changed file, and that one may have been removed or saved over since. So each file
// that has lost a name tonight, and has not been saved, is looked at under another.

#include "backup/walk/plan.h"

namespace sheaf {

// Rows in the table of stages.
// The catalog does not know whose an excluded name was. This takes every file that has more links than names.
void planPartlySavedFiles(Planner& run);
void planLostLinks(Planner& run);

void addLostLinkTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
