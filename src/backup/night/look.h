#pragma once

// A rescan that takes several nights (docs/nights.md). Each night publishes, and the next goes on where it ended.
//
// With a lasting log, the nights after the first follow the log, with every directory marked as unseen and the root
// owed (backup/walk/unseen.h). The rest of this file is for sources without one.
//
// There, kUnlookedTable keeps the place, and later nights find it again by path. They know nothing of what has changed
// behind them, so the look's last snapshot is of the time when it began. It is proved only if no directory had changed
// between that time and its listing. Once all that was saved has been looked at, what is owed gets as much time again,
// and then a new look begins.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

struct Facts;

// When a run is opened. `may_go_on` is false if the last night's look is of no use to it.
void openLook(Planner& run, bool may_go_on);
Look lookOf(const Snapshot& snapshot);
// Once that has been followed by opening the logs, and they continue. True if the run follows them.
bool goesOnFromLog(Planner& run, const BackupResume& resume, bool may_go_on);
// If they do not. Nights that gaps keep sending back to the root do as if there were no lasting log.
void countGap(Planner& run, const BackupResume& resume);
// For a run that starts at the root.
void beginLook(Planner& run);
// Whether the walk writes down what it has left.
bool keepsPlace(const BackupState& state);

// Whether a run that has ended a look of several nights should be followed at once by another, for the changes since it
// began. Not if the tree seems to be still, and that run would be cut short. One that has lost its log is followed
// by a rescan.
bool isWorthAnotherLook(const BackupState& state, Duration left);

// For the table of stages.
bool goesOn(Planner& run);
void planLookingOn(Planner& run);
void endLooking(Planner& run);
void planFindingOwed(Planner& run);
void endWalking(Planner& run);
void endFollowingChanges(Planner& run);
// Whether the run has no time for a proof, and needs none of removals: no directory had changed before its listing.
bool closesAfterStillLook(Planner& run);
// A directory that it has dropped may have moved behind it.
bool goesOnRestless(Planner& run);
bool mayLeaveLookUnproved(Planner& run);
void planMarkingLook(Planner& run);
void addLookTasks(TaskKinds& kinds, Walk& walk);
// Once the audit has passed.
void describeLook(Planner& run, Snapshot& snapshot, BackupResume& resume, Look& look);
// The whole look counts as one night for what is kept unproved (backup/keep/kept.h).
void carryKeptCounts(Planner& run, const Look& next);

// For the walk.
// Takes the entries out of a listing that are not this task's: see Node::Takes.
void selectEntries(Walk& walk, const Node& directory, std::vector<Entry>& entries, Step& step);
// After a listing. Fails only if the run is closing.
Outcome checkStillness(Walk& walk, const Handle& directory, Step& step);
void checkEntry(Walk& walk, const Node& parent, const Facts& facts, Step& step);
void noteRestless(const Walk& walk, Step& step);
// The directory has left its path before the listing for what it is owed. A pass would take those files for saved.
void loseOwedFiles(Walk& walk, const NamesTask& task, Step& step);
// The run has closed before a listing, or before the entries of one.
void leaveListing(Walk& walk, const Node& directory, Step& step);
void leaveEntries(Walk& walk, const BatchTask& batch, Step& step);
// Or before the reading of a file that has a copy.
void leaveFile(Walk& walk, const FileTask& file, const Attributes& attributes, const ObjectRecord& saved, Step& step);
// Gives the file its handle, by its path. False if there is nothing more to do for it tonight.
bool locateFile(Walk& walk, FileTask& file, Step& step);
// Has the directory listed for what it is owed.
void spawnOwedDirectory(Walk& walk, ObjectId id, const Urgency& urgency, Step& step);

}  // namespace sheaf
