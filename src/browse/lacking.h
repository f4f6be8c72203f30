#pragma once

// What a snapshot lacks below one of its directories.

#include "browse/skipped.h"

namespace sheaf {

// Whether the directory is a mount that was not crossed, or has one, no file, and at most a thousand directories.
// Whoever asks for that very directory does not get what they asked for.
bool holdsOnlyMounts(SnapshotReader& snapshot, ObjectId directory);

struct Lacking {
  Tally names;                          // that are not as the source has them; a directory counts as one
  std::optional<SkippedName> example;   // of those
  std::optional<SkippedName> unproved;  // a note, of any place, that leaves every directory in doubt
};

// It looks up the path of each of the snapshot's notes.
Lacking lackingBelow(SnapshotReader& snapshot, ByteView directory);

// Whether anything but directories is saved below it.
bool hasSavedFiles(SnapshotReader& snapshot, ObjectId directory);

}  // namespace sheaf
