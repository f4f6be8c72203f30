#pragma once

// Without a log, a directory stays where it was first met, with the rights that it had then, and a file takes its last
// name with the bytes that it first had. These keep that from showing others what was private (docs/churn.md).

#include "backup/run/planner.h"
#include "backup/walk/guards.h"
#include "engine/task_kinds.h"

namespace sheaf {

// For a directory that stays at `home`, which it has left. `now` are the places where the last listings have it.
void closeIfGoneBehindGuard(Walk& walk, ObjectId id, const Place& home, const std::vector<Place>& now, Step& step);

// For an object that may have been read at one of these places, and is saved at another.
void noteSightings(ObjectId id, const std::vector<Place>& places, Step& step);

// Once all have their names. What is fresh (backup/walk/evidence.h) or has moved keeps its rights only if its saved way
// lets in no more than the way on which it was read, or than the way on which it still is as it was read.
bool mayHaveExposed(Planner& run);
void planFindingExposed(Planner& run);
void addExposureTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
