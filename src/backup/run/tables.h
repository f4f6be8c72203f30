#pragma once

// The tables that a backup keeps beside the catalog, and the rows that several of its parts write.

#include "backup/run/state.h"
#include "catalog/view.h"
#include "repository/bundles.h"

namespace sheaf {

// Ids 3 to 15 go into the manifest, and the next run finds them in its base alone: they start empty.
// id -> encode(FileType): objects that the next run must visit whatever the log says. They are files
// that were unsettled or skipped, and directories that could not be read. Some may be gone.
constexpr TableId kRevisitTable = 3;
// id -> (empty): directories whose entries have not been seen since the log began to cover them (backup/walk/unseen.h).
constexpr TableId kUnseenTable = 4;
// The hints of a list that may be younger than the view that was read (backup/list/following.h).
constexpr TableId kLateHintsTable = 5;
// What a look without a lasting log has left (backup/night/look.h): the id of a directory, for all below it, or the
// nameKey() of any other entry. The values are empty.
constexpr TableId kUnlookedTable = 13;
// nameKey() -> (empty): the names that such a look has seen gone, and that objects have kept
// (backup/keep/last_places.h).
constexpr TableId kKeptNamesTable = 12;
// id -> encode(Pending): objects that a run closed before it had read or listed them.
constexpr TableId kPendingTable = 7;
constexpr TableId kFirstCarriedCatchUpTable = 8;  // to 13
// id -> encode(uint32_t): directories that are kept though no listing showed them, and for how many nights so far.
constexpr TableId kKeptTable = 14;
// An object's key -> encode(its size): where the snapshot's packs were found (backup/seal/needed_objects.h).
constexpr TableId kNeededTable = 15;

// Work that a stage puts off, by id (backup/walk/deferred.h).
constexpr TableId kDeferredTable = kFirstScratchTable;
// The packs that this run's rows refer to (backup/seal/stored_objects.h).
constexpr TableId kPackUsesTable = 17;
// The listings of huge directories, by name, for a rescan to compare.
constexpr TableId kSeenTable = 18;
// id -> what the audit found wrong with it.
constexpr TableId kDefectsTable = 19;
// Objects that may have lost their last name, or hold chunks that nothing refers to (backup/keep/tidy.h).
constexpr TableId kOrphanTable = 20;
// An earlier objects table, whose contents serve for files that the catalog does not know.
constexpr TableId kReusableTable = 22;
// id -> (empty): files whose stored contents `sheaf check` or the seal found damaged.
constexpr TableId kDamagedTable = 24;
// id -> encode(Node): directories for the next round (backup/walk/rounds.h).
constexpr TableId kNextRoundTable = 26;
// id -> (empty): directories that the rounds so far have listed.
constexpr TableId kEnteredTable = 28;
// A directory's path, NUL, a name -> (empty): hints that may not lead to a saved name (backup/list/unsaved_links.h).
constexpr TableId kUnsavedPathsTable = 31;
// id -> encode(ObjectSummary) (backup/run/summaries.h).
constexpr TableId kSummaryTable = 32;
// id -> (empty): directories whose listing failed.
constexpr TableId kUnlistedTable = 33;
// Where there is no log: the directories that have been listed, what left its path, and the objects whose names must be
// settled (backup/walk/sightings.h).
constexpr TableId kVisitsTable = 34;
constexpr TableId kLossesTable = 35;
constexpr TableId kUnsettledTable = 36;
// What the last stages of the passes hand on (backup/relist/strays.cpp, settle.cpp).
constexpr TableId kStraysTable = 37;
constexpr TableId kNameClaimsTable = 38;
// The catalog of BackupState::former.
constexpr TableId kFormerNamesTable = 39;
constexpr TableId kFormerObjectsTable = 48;
// What the rolling rescan has found to differ from the catalog (NameDifference).
constexpr TableId kDifferencesTable = 40;
// A list of changes, on its way from paths to tasks (backup/list/following.cpp).
constexpr TableId kCarriedHintsTable = 41;
constexpr TableId kHintsTable = 42;
constexpr TableId kHintedNamesTable = 43;
constexpr TableId kHintedDirectoriesTable = 44;
// id -> (empty): directories that a rescan has entered.
constexpr TableId kWalkedTable = 45;
// Rows for kDirtyPlaces: the new names of a directory that has got many (backup/night/order.h).
constexpr TableId kNewNamesTable = 46;
// encode(ContentRef) -> (empty): all that the files of kDamagedTable have referred to (backup/seal/damage.h).
constexpr TableId kSuspectContentsTable = 47;
// The search for one instant at which every directory's entries are known (backup/relist/proof.h).
constexpr TableId kRestlessTable = 52;
constexpr TableId kRestedTable = 53;
constexpr TableId kInstantTable = 54;
constexpr TableId kSweptTable = 55;
constexpr TableId kWaysTable = 49;
// What a run with a deadline sets aside (backup/night/order.h), and the last snapshot's kPendingTable.
constexpr TableId kNewDirectoriesTable = 56;
constexpr TableId kOwedTable = 57;
constexpr TableId kLargeFilesTable = 58;
constexpr TableId kTurnsTable = 59;
constexpr TableId kLastPendingTable = 60;
// The last snapshot's, in a run that goes on with its look.
constexpr TableId kLastUnlookedTable = 61;
constexpr TableId kLastNotesTable = 50;
constexpr TableId kLastKeptNamesTable = 51;
// A run, an object's key -> (empty): those of kNeededTable that the store no longer has.
constexpr TableId kGoneTable = 62;
// 63 is kPackPlacesTable.
constexpr TableId kFirstCatchUpTable = 64;  // to 127
// id -> (empty): directories below which the exclude rules must be applied again, or whose cache tag has changed.
constexpr TableId kMovedDirectories = kFirstCatchUpTable;
// id -> Arrival: objects that took a name. It saves lookups in the catalog.
constexpr TableId kArrivals = kFirstCatchUpTable + 1;

// A row of kArrivals.
struct Arrival {
  std::optional<FileType> known;  // its type, if the catalog had it
  bool born = false;              // tonight's records show its birth, and so all of its writers
};
std::optional<Arrival> arrivalOf(TableReader& arrivals, ObjectId id);
// By kArrivals: its type, if it took a name before the second cut and the catalog had it.
std::optional<FileType> arrivedKnown(TableReader& arrivals, ObjectId id);

// What the source answers once the run is closing (backup/run/closing_source.h).
constexpr Outcome kPostponed{Outcome::kFailed, Note::kPostponedErrno};
inline bool isPostponed(Outcome outcome) { return outcome.error == kPostponed.error; }

// Listings and lookups that a run has closed before.
constexpr std::string_view kPendingNamesCounter = "pending_names";
// And those that have failed.
constexpr std::string_view kFailedNamesCounter = "failed_names";

void putLookupFailed(Step& step, const Place& place, int error);
// For work that a run has closed before, and that could concern any object.
inline void leaveTreePending(ObjectId root, Step& step) { putNote(step, {.reason = Note::kPending, .id = root}); }
// Why the object's record is old or missing.
std::optional<Note> reasonToSkip(TableReader& notes, ObjectId id, uint64_t base_stamp);
// A free name~id, for an object whose own name is taken or unknown.
Place placeWithIdSuffix(CatalogView& catalog, const Place& wanted, ObjectId id);

// Lists a file as unreadable, without contents. The next run tries it again.
void giveUpContents(Step& step, ObjectId id, const ObjectRecord& record);
// Marks a directory whose listing failed, whatever ranges it has.
void putUnlisted(Step& step, ObjectId id, int error);

// The directory keeps the last snapshot's entries, which the walk has not seen.
inline void keepUnseenEntries(ObjectId id, Step& step) { step.put(kUnlistedTable, idKey(id), {}); }
// The same, and lists it: a mount or a lock hides them.
void hideEntries(ObjectId directory, Outcome outcome, Step& step);

// After this stage, if the object has no backlink, drops it with all that only it leads to.
void dropIfNameless(Step& step, ObjectId id);

// Has the next run look the name up again, whatever the logs say.
void carryPlace(Step& step, const Place& place);
// The same for a name that could not be looked up, which is listed. Its old row stays, since an error is no
// deletion, unless that object turns up elsewhere.
void failLookup(Step& step, const Place& place, const std::optional<NameRow>& old, Outcome outcome);

}  // namespace sheaf
