#pragma once

// A rescan that takes several nights (docs/nights.md). Each night publishes, and the next goes on where it ended.
//
// With a lasting log, the nights after the first follow the log, with every directory marked as unseen and the root
// outstanding (backup/walk/unseen.h). The rest of this file is for sources without one.
//
// There, kUnscannedTable keeps the place, and later nights find it again by path. They know nothing of what has changed
// behind them, so the rescan's last snapshot is of the time when it began. It is proved only if no directory had
// changed between that time and its listing. Once each project has had its turn (backup/night/turns.h), a new rescan
// begins.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// For a run that goes on with the last night's look, without a log.
void resumeRescan(Planner& run);
// For a run that starts at the root.
void beginRescan(Planner& run);

// Whether some directory has changed between the beginning of the rescan and its listing.
bool isDisturbed(const Planner& run);

// Whether the last night has left it any turns.
bool goesOnWithTurns(const Planner& run);
// Whether at least as many entries are pending as when this rescan began.
bool backlogHasNotShrunk(const RescanProgress& rescan_progress, const SnapshotInfo& info);

// For the table of stages.
bool goesOn(Planner& run);
void planContinuingRescan(Planner& run);
void planFindingOutstanding(Planner& run);
bool mayHavePassedUnseen(Planner& run);
void endWalking(Planner& run);
void endFollowingChanges(Planner& run);
// A directory that it has dropped may have moved behind it.
bool goesOnDisturbed(Planner& run);
bool mayLeaveRescanUnproved(Planner& run);
void planMarkingRescan(Planner& run);
void addRescanTasks(TaskKinds& kinds, Walk& walk);
// Once the audit has passed.
void describeLongRescan(const Planner& run, Snapshot& snapshot);
void handOnRescan(const Planner& run, const SnapshotInfo& info, Handover& next);

// Finds a directory by its path in the catalog, and has it listed.
struct DirectoryTask {
  ObjectId id;
  Node::Takes takes = Node::kAll;
  Urgency urgency;
};
void spawnDirectory(Walk& walk, const DirectoryTask& task, Step& step);

int64_t millisecondsBetween(Time from, Time to);

}  // namespace sheaf
