#pragma once

// What lies below a directory that a rescan could not list: behind a mount, a lock or an error. It may have changed, or
// left the source, so nothing of it is read by its id. It keeps its last version, as far as the rules let it in.
//
// The log says nothing of what happened to it before. So kUnseenTable marks those directories, until each is listed. An
// object whose names all lie in them is *unseen*: records about it are passed over, and it is read once it turns up.
//
// A rescan that is only asked for, with a log that has no gap, gives the directories that it has yet to list the same
// marks. But those are *covered*: the records about them are followed, so the day's changes do not wait for the rescan.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"

namespace sheaf {

// The value of such a mark. A release that does not know it waits for the rescan.
constexpr ByteView kCoveredMark = "c";

// The key of kUnseenTable for an object that counts as unseen wherever its name is, until it is read. Only
// releases up to 0.4.0 wrote it, for what they kept at an old name.
inline Bytes unseenObjectKey(ObjectId id) { return idKey(id) + 'k'; }
// For an object that has been read, or dropped.
void forgetUnseenObject(Walk& walk, ObjectId id, Step& step);
// For a directory whose whole listing is taken under `policy`, or that is dropped.
void forgetUnseen(Walk& walk, ObjectId directory, const Policy& policy, Step& step);

// After a rescan that was cut short, or for one that follows the day's changes, all directories are unseen and the root
// is outstanding (backup/night/long_rescan.h).
bool marksAllUnseen(Planner& run);
void planMarkingAll(Planner& run);
void runMarkRoot(Walk& walk, bool nothing, Step& step);
void runMarkAll(Walk& walk, const KeyRange& range, Step& step);

// Takes any unseen directory that the run has passed by, as when a move has carried it out of the way. The seal only
// lists those, so that no snapshot is complete without them.
void planTakingPassed(Planner& run);
void runTakePassed(Walk& walk, const KeyRange& range, Step& step);
// Whether that rescan has still to come to the object.
bool isUnscanned(Walk& walk, ObjectId id);

// A row in the table of stages.
bool leftSubtreesUnseen(Planner& run);
void planBelowUnlisted(Planner& run);

void runFindUnlisted(Walk& walk, const KeyRange& range, Step& step);
void runBelowUnlisted(Walk& walk, const NamesTask& task, Step& step);

}  // namespace sheaf
