#pragma once

// What a snapshot lacks of a selection, or holds otherwise than the source did. `restore` asks for each entry as it
// meets it. `dump` and `explain` ask the same of a whole path.

#include "browse/skipped.h"

namespace sheaf {

struct Gap {
  enum Kind : uint8_t { kOld, kPending, kMissing, kInexact };
  Kind kind = kMissing;
  std::string cause;
  std::string_view meaning;  // of the note on a copy, in its own words
};

// The nearest note that leaves the directory stale, on it or above it. What is only pending is no concern of a proved
// project.
std::optional<Note> staleNoteFor(SnapshotReader& snapshot, ObjectId directory);

// By its record, for anything but a directory.
std::optional<Gap> gapOfFile(SnapshotReader& snapshot, ObjectId id, const Place& place, const ObjectRecord& record);
// What one of its notes adds to that.
std::optional<Gap> gapOfCopy(const Note& note, bool is_old);
// By a note that is on a name, and on no object.
std::optional<Gap> gapOfName(SnapshotReader& snapshot, const Note& note);

struct SelectedDirectory {
  ObjectId id;
  Place place;
  bool whole = true;       // or it is only on the way to what is selected
  bool is_top = false;     // it also answers for the directories above it
  bool is_proved = false;  // all of the selection lies in proved projects
  bool was_asked_for = false;
};
// Of the directory itself, whose notes are given. Its entries have their own.
std::vector<Gap> gapsOfDirectory(SnapshotReader& snapshot, const SelectedDirectory& directory,
                                 const std::vector<Note>& notes);

// All of those for what a path leads to, if that path is selected.
std::vector<Gap> gapsAt(SnapshotReader& snapshot, ByteView path);
// Whether the note makes one, below a selected directory.
bool isGap(SnapshotReader& snapshot, const SkippedName& skipped);

}  // namespace sheaf
