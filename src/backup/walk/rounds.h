#pragma once

// A directory that is renamed ahead of a walk is met a second time, and a task cannot see what the others
// of its stage have listed. So one that has changed since the stage began waits for a further
// stage, a *round*, which can. Clocks only decide whether it is worth asking: a directory is passed over
// only if another task has taken on its listing, and the log covers it from then on.
//
// One that is renamed behind the walk is missed, and left to the catch-up, which is slower. Nothing that
// a task holds by its id can be missed. So while the source is changing, the first rounds are
// breadth first: they take the tree level by level, until no large subtree is left without a task. If the walk then
// proves long, it takes one level more.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"

namespace sheaf {

// Called with the first page of a whole listing. False if this task must leave the directory alone.
bool takeOnListing(Walk& walk, const ListTask& task, const DirectoryPage& first, Step& step);

void planRound(Planner& run, const std::function<bool()>& source_is_changing);
// Once no directory waits. From here on directories can be dropped, and the catalog tells which are listed.
void endRounds(Planner& run);
void runRound(Walk& walk, const KeyRange& range, Step& step);

}  // namespace sheaf
