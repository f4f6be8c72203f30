#pragma once

// Any stage may name objects in kOrphanTable, for a later one to tidy (backup/keep/tidy.h).

#include "backup/run/tables.h"

namespace sheaf {

// What follows the id in a key.
struct OrphanRow {
  static constexpr ByteView kBroken = "b";
  static constexpr ByteView kChunks = "c";
  static constexpr ByteView kDead = "d";
  static constexpr ByteView kEntries = "e";
  static constexpr ByteView kTooFewLinks = "l";
  static constexpr ByteView kSurplusNames = "s";
};

// Objects that the run has dropped, and does not know to be deleted.
constexpr std::string_view kDroppedObjectsCounter = "objects_dropped";
// Crossed mounts that may lie over some of those.
constexpr std::string_view kNewCoversCounter = "new_covers";

// After this stage, if the object has no backlink, drops it with all that only it leads to.
void dropIfNameless(Step& step, ObjectId id);
// The key of kOrphanTable that says that the object is known to be deleted (backup/keep/lost.h).
Bytes deathKey(ObjectId id);
// Drops the chunks of every attempt but those that the record names.
void dropUnusedChunks(Step& step, ObjectId id);
// For a directory whose id has gone to something else.
void dropEntriesOfFile(Step& step, ObjectId id);
// For an object that keeps failing the audit. It becomes an error of the snapshot, with as much of it as is sound.
void salvageObject(Step& step, ObjectId id);
// For a file that was read after it had lost names which the snapshot rightly has.
void countLinksByNames(Step& step, ObjectId id);
// For an object that was met in several places as it moved, or has left a place that the run could not look at.
void dropSurplusNames(Step& step, ObjectId id);

}  // namespace sheaf
