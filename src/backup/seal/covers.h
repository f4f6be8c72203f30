#pragma once

// What moves beneath a mount looks deleted. So before the seal each mount must show that it hides nothing which the
// night has dropped, by the best evidence that there is:
//
// 1. No id beneath it is one of those.
// 2. Where ids do not tell, or not all can be seen: what they leave open is as it was the night before, or is in use.
// 3. Where not all can be seen: it was there the night before, and has not been made again.
//
// Any other is listed, so that the night keeps a `~lost`, and the snapshot before is in doubt
// (backup/seal/unproved_drops.h). journal/bugs/moves-beneath-a-mount-that-is-not-new.md tells what cannot be known.

#include <set>

#include "backup/run/cover.h"
#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A row in the table of stages, once nothing more is dropped.
bool hasCoversToCheck(Planner& run);
void planCheckingCovers(Planner& run);
void addCoverTasks(TaskKinds& kinds, Walk& walk);

// Whether the night may lack anything that the last snapshot had.
bool mayHaveDropped(const BackupState& state, const Counters& counters, const Snapshot& last);

// What a night must see to end the doubt.
void addCovered(Planner& run, std::set<ObjectId>& awaited);
// For the others, which end it by going; ascending.
std::vector<ObjectId> suspectBlindPlaces(Planner& run);
std::vector<Cover> coversAfter(Planner& run, const SnapshotInfo& tonight);

}  // namespace sheaf
