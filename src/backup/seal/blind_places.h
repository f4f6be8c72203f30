#pragma once

// A blind place is a directory that a run could not list or search, or a mount point where ids do not open. What moves
// there looks deleted. So a night that has dropped something, and has a blind place that is new or has changed, is in
// doubt: the night before may hold a last copy. Each manifest carries the doubts whose places have not been listed
// since, and `forget` keeps their snapshots. No doubt is needed for what `~lost` holds.
//
// Where ids do not last, a file whose present contents were not read is such a place too: it may be a saved one under a
// new name. After damage to the catalog, each place is in doubt, new or not.
//
// A file with more links than the snapshot has names may have been in any blind place all along. So a night that drops
// one is in doubt about them all.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// The base, or else the newest that can be read. Empty if there is none.
Snapshot lastSnapshot(Planner& run);

// For each note that the seal finds true. `record` is that of its object.
void markIfBlind(Walk& walk, const Note& note, const std::optional<ObjectRecord>& record, Step& step);

// A row in the table of stages, after the audit.
bool hasBlindPlaces(Planner& run);
void planFindingLinkedDrops(Planner& run);
void addBlindPlaceTasks(TaskKinds& kinds, Walk& walk);

// Once the audit has passed, and `tonight` has its verdict and its times.
std::vector<Doubt> doubtsAfter(Planner& run, const SnapshotInfo& tonight);

}  // namespace sheaf
