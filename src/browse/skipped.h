#pragma once

#include "browse/snapshot_reader.h"
#include "format/lack.h"

namespace sheaf {

// One of a snapshot's notes, at one of the names that it concerns.
struct SkippedName {
  Note note;
  Place place;  // zero if the catalog has no name for it
  Bytes path;
  std::string_view reason;   // one word, for scripts
  std::string_view meaning;  // for people; it follows the path
  std::string_view kept;     // what the snapshot holds of it: "current", "old" or "none"
  bool leaves_gap = false;   // the source has something there that no run has got, or may have
};

// Whether the snapshot's run closed before it got to the object, or to that name of it.
bool isPending(SnapshotReader& snapshot, ObjectId id, const Place& place = {});
// The same of the directory or of any above it.
bool isInPendingTree(SnapshotReader& snapshot, ObjectId directory);

// The nearest note that leaves a tree stale, on the directory or on one above it.
std::optional<Note> staleNoteAbove(SnapshotReader& snapshot, ObjectId directory);

// A note on the object; or, with a zero id, on the name.
std::optional<SkippedName> firstNoteOn(SnapshotReader& snapshot, ObjectId id, const Place& place);

// In the order of ids, until `visit` returns false.
void forEachSkipped(SnapshotReader& snapshot, const std::function<bool(const SkippedName&)>& visit);

}  // namespace sheaf
