#pragma once

// What a rescan (backup/night/long_rescan.h) makes of the listings and entries that the walk meets, and of those that
// it does not reach by its wind-down.

#include "backup/walk/decide.h"
#include "backup/walk/walk.h"

namespace sheaf {

constexpr std::string_view kDisturbedRescanCounter = "look_restless";
constexpr size_t kMostPlacesOfOutstanding = 16;

inline bool hasRow(Walk& walk, TableId table, ByteView key) {
  return hasRows(walk.tables, table) && walk.table(table).get(key);
}

// Whether the run is looking at what was saved, and not taking what it has postponed.
bool isLooking(const BackupState& state);
// Whether the directory's listing is the rescan's work, which no new rescan overtakes. Otherwise it is outstanding. One
// that was saved, though as empty, never becomes outstanding, so a still tree's backlog can only shrink.
bool isPartOfRescan(Walk& walk, ObjectId directory);
bool isTakenAlone(Walk& walk, ObjectId id, const ObjectRecord& record);
void copyUnscanned(Walk& walk, const KeyRange& range, Step& step);

// Takes the entries out of a listing that are not this task's: see Node::Takes.
void selectEntries(Walk& walk, const Node& directory, std::vector<Entry>& entries, Step& step);
// After a listing that began at `began`. Fails only if the run is winding down.
Outcome checkStillness(Walk& walk, const Handle& directory, Time began, Step& step);
// See backup/night/unconfirmed.h for these three.
Outcome confirmStillness(Walk& walk, const Handle& directory, Step& step);
void leaveOutstandingWayTo(const Walk& walk, ObjectId id, const Capture& capture, Step& step);
inline Bytes wayToKey(ObjectId id) { return idKey(id) + '/'; }
void checkEntry(Walk& walk, const Node& parent, const Facts& facts, Step& step);
// `id` is the directory or the file that has shown it.
void noteDisturbed(const Walk& walk, ObjectId id, Step& step);
// The directory has left its path before the listing for its outstanding names. A pass would take those files for
// saved.
void loseOutstandingFiles(Walk& walk, const NamesTask& task, Step& step);
// The run has not reached by its wind-down a listing, or before an entry of one.
void leaveListing(Walk& walk, const Node& directory, Step& step);
void leaveEntry(Walk& walk, const Node& directory, const Entry& entry, Step& step);
// Or before the reading of a file that has a copy.
void leaveFile(Walk& walk, const FileTask& file, const Attributes& attributes, const ObjectRecord& saved, Step& step);
// Gives the file its handle, by its path. False if there is nothing more to do for it tonight.
bool locateFile(Walk& walk, FileTask& file, Step& step);
// It has left its path. No later night of the rescan tries again, unless that meets it elsewhere.
void loseInRescan(Walk& walk, ObjectId id, Step& step);

}  // namespace sheaf
