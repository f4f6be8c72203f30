#pragma once

// A list may name a changed file only by a link that the rules leave out. That path is looked up, to learn the file.
// It may have been another file's until lately, so each file with links that are not saved is captured too
// (lost_links.h). If it cannot be looked up, it may be a new link of any file, and the whole tree is rescanned.

#include "backup/walk/plan.h"

namespace sheaf {

// For a hint that may not lead to a saved name.
void askForPathLater(const Walk& walk, ByteView path, Step& step);

// The rows in the table of stages. After any error each path of the list is asked for, to learn whether it lies behind.
bool mayHaveFailedHints(Planner& run);
void planDoubtingHints(Planner& run);
void planUnsavedPaths(Planner& run);
void endUnsavedPaths(Planner& run);
// Whether a list may have named a link that no snapshot had, since it was excluded or pending, or omits such links.
bool mayHaveLostUnsavedLinks(Planner& run);

void addUnsavedLinkTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
