#pragma once

// Files whose stored contents `sheaf check` found damaged. A rescan meets them anyway; a run from the
// log has to go to them.

#include "backup/walk/walk.h"

namespace sheaf {

void planStoreAgain(SegmentCache& cache, Stage& stage, size_t width);
void runStoreAgain(Walk& walk, const KeyRange& range, Step& step);

}  // namespace sheaf
