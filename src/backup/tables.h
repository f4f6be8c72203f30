#pragma once

// The tables that a backup keeps beside the catalog, and the rows that several of its parts write.

#include "backup/state.h"
#include "catalog/view.h"

namespace sheaf {

// Ids 3 to 15 go into the manifest, and the next run finds them in its base alone: they start empty.
// id -> encode(FileType): objects that the next run must visit whatever the log says. They are files
// that were unsettled or skipped, and directories that could not be read. Some may be gone.
constexpr TableId kRevisitTable = 3;
constexpr TableId kFirstCarriedCatchUpTable = 8;  // to 15

// Work that a stage puts off, by id (backup/walk/deferred.h).
constexpr TableId kDeferredTable = kFirstScratchTable;
// The listings of huge directories, by name, for a rescan to compare.
constexpr TableId kSeenTable = 18;
// Objects that may have lost their last name, or hold chunks that nothing refers to (backup/tidy.h).
constexpr TableId kOrphanTable = 20;
// An earlier objects table, whose contents serve for files that the catalog does not know.
constexpr TableId kReusableTable = 22;
// id -> (empty): directories that slipped away while they were read, where there is no log.
constexpr TableId kRelistTable = 23;
// id -> (empty): files whose stored contents `sheaf check` found damaged.
constexpr TableId kDamagedTable = 24;
// id -> encode(Node): directories for the next round (backup/walk/rounds.h).
constexpr TableId kNextRoundTable = 26;
// id -> (empty): directories that the rounds so far have listed.
constexpr TableId kEnteredTable = 28;
// id -> encode(ObjectSummary) (backup/summaries.h).
constexpr TableId kSummaryTable = 32;
// id -> (empty): directories whose listing failed.
constexpr TableId kUnlistedTable = 33;
constexpr TableId kFirstCatchUpTable = 64;  // to 127

// Marks a directory whose listing failed, whatever ranges it has.
void putUnlisted(Step& step, ObjectId id, int error);

// After this stage, if the object has no backlink, drops it with all that only it leads to.
void dropIfNameless(Step& step, ObjectId id);

// Has the next run look the name up again, whatever the logs say.
void carryPlace(Step& step, const Place& place);
// The same for a name that could not be looked up, which is an error of the snapshot. Its old row stays, since an
// error is no deletion, unless that object turns up elsewhere.
void failLookup(Step& step, const Place& place, const std::optional<NameRow>& old, int error);

}  // namespace sheaf
