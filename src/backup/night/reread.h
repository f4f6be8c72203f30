#pragma once

// Reading files again that look unchanged: all of them for --full, and after an upgrade those that release 0.3.0 may
// have taken for settled while they were being written, and those in which a release up to 0.4.0 has stored holes.
// So are those that came from a view which was never confirmed, and now and then those that a write may have changed
// without moving a time (journal/what-times-prove.md).
//
// That can take many nights, so the run builds on the last snapshot like any other, and each file keeps its copy until
// it has a new one. A file still needs a reading while its record has no higher stamp than RereadState::until. A
// night does this last, in the time that is left. Only a --full without a deadline reads each file as its walk meets
// it.
//
// A row may be written anew, or copied, with the contents that it had. So --full goes by the contents themselves: each
// pack names its run, and only those of RereadScope::runs count as stored again, or may be shared.

#include "backup/run/planner.h"
#include "backup/walk/postpone.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// When the run is opened.
void openRereading(Planner& run, bool begins_full);

// The rows in the table of stages. A --full is the way past a damaged snapshot, so it first checks the catalog.
bool buildsFullOnBase(Planner& run);
void planVerifyingBase(Planner& run);
bool foundBaseDamaged(Planner& run);
bool needsRereads(Planner& run);
void planRereads(Planner& run);

bool leftFullUnfinished(const Planner& run);
void handOnRereads(const Planner& run, const SnapshotInfo& info, Handover& next);

void addRereadTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
