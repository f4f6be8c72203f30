#pragma once

// Without a log, a directory stays where it was first met, with the rights that it had then, and a file takes its last
// name with the bytes that it first had. These keep that from showing others what was private (docs/churn.md).

#include "backup/walk/guards.h"

namespace sheaf {

// For a directory that stays at `home`, which it has left. `now` are the places where the last listings have it.
void closeIfGoneBehindGuard(Walk& walk, ObjectId id, const Place& home, const std::vector<Place>& now, Step& step);

// For a file that may have been read at `earlier`, and is saved at `now`.
void closeIfChangedBeforeItCameOut(Walk& walk, ObjectId id, const std::vector<Place>& earlier, const Place& now,
                                   Step& step);

}  // namespace sheaf
