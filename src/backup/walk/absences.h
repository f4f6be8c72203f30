#pragma once

// A filesystem can leave names out with no error, as ext4 does with a bad block of a directory, and GlusterFS with a
// server that is down. So a listing alone does not show that a saved name is gone
// (journal/bugs/short-nights/listings-cut-short.md).
//
// A saved name cannot leave a directory whose ctime has not advanced. A mount that says so *denies* names, and none of
// its absences counts that night: backup/keep/last_entries.h gives back what the run has dropped there
// (journal/bugs/engine/names-behind-a-dead-server.md).

#include "backup/walk/walk.h"

namespace sheaf {

// In the note on a directory that keeps its names since its mount denies some.
constexpr int kDoubtedNames = ENAVAIL;

// Of kDenyingMountsTable, for the mount that has this object.
Bytes mountKey(ObjectId id);

// Lists the directory as one that may lack names.
void doubtNames(Walk& walk, ObjectId directory, Step& step);

// `lacking` are held names of the directory that a whole listing did not show. Returns those that are gone, and adds
// those that are there to `present`. If the listing proves to be short, none is gone, and the directory is unlisted.
std::vector<Entry> confirmAbsences(Walk& walk, const Node& directory, std::vector<Entry> lacking,
                                   std::vector<Entry>& present, Step& step);

// For held names that were asked for one by one, and are neither found nor listed.
void checkUnfound(Walk& walk, const Node& directory, std::span<const Entry> unfound, Step& step);

// Sets what the next night holds its absences against.
void handOnAbsences(const Planner& run, const SnapshotInfo& tonight, Handover& next);

}  // namespace sheaf
