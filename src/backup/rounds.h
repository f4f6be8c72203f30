#pragma once

// A directory that is renamed ahead of a walk is met a second time, and a task cannot see what the others
// of its stage have listed. So one that has changed since the stage began is put off to a further
// stage, a *round*, which can. Clocks only decide whether it is worth asking: a directory is passed over
// only if another task has taken on its listing, and the log covers it from then on.

#include "backup/walk.h"

namespace sheaf {

// Called with the first page of a whole listing. False if this task must leave the directory alone.
bool takeOnListing(Walk& walk, const ListTask& task, const DirectoryPage& first, Step& step);

// For advance(): true if directories were put off, which are then the stage.
bool planRound(SegmentCache& cache, Stage& stage, BackupState& state, size_t width);
void runRound(Walk& walk, const KeyRange& range, Step& step);

}  // namespace sheaf
