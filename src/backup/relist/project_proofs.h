#pragma once

// A proof for single projects, where the passes have found none for the whole tree (proof.h).
//
// A project in which the last pass found no change has one already. Any other gets a pin, a sweep and a check of its
// own, so it needs a pause in its own still-changing directories alone. A sweep that fails has found more of those, so
// there are a few tries. Where ids stand for paths there is no pin, and the last pass counts once the ways are checked.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// The value of a project's row in kPinnedProjectsTable.
enum class Pinning : uint8_t { kPinned, kSpoiled, kNoPause };

inline void notePinning(ObjectId project, Pinning pinning, Step& step) {
  step.put(kPinnedProjectsTable, idKey(project), encode(pinning));
}

// The rows in the table of stages, in their order. They share some with proof.h.
bool needsLastWays(Planner& run);
void planFindingLastWays(Planner& run);
bool checksLastWays(Planner& run);
bool mayPinProjects(Planner& run);
void planGroupingStillChanging(Planner& run);
void planPinningProjects(Planner& run);
void endPinningProjects(Planner& run);
void planSweepingProjects(Planner& run);
void endSweepingProjects(Planner& run);
void endCheckingProjects(Planner& run);

void addProjectProofTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
