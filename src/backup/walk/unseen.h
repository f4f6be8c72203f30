#pragma once

// What lies below a directory that a rescan could not list: behind a mount, a lock or an error. It may have changed, or
// left the source, so nothing of it is read by its id. It keeps its last version, as far as the rules let it in.
//
// The log says nothing of what happened to it before. So kUnseenTable marks those directories, until each is listed. An
// object whose names all lie in them is *kept*: records about it are passed over, and it is read once it turns up.

#include "backup/planner.h"
#include "backup/walk/walk.h"

namespace sheaf {

// A row in the table of stages.
bool leftSubtreesUnseen(Planner& run);
void planBelowUnlisted(Planner& run);

void runFindUnlisted(Walk& walk, const KeyRange& range, Step& step);
void runBelowUnlisted(Walk& walk, const NamesTask& task, Step& step);

}  // namespace sheaf
