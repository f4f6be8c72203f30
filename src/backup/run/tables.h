#pragma once

// The rows that several parts of a backup write. table_ids.h lists the tables.

#include "backup/run/handover.h"
#include "backup/run/kinds.h"
#include "backup/run/state.h"
#include "backup/run/table_ids.h"
#include "catalog/view.h"
#include "format/lack.h"
#include "repository/bundles.h"

namespace sheaf {

// A row of kArrivals.
struct Arrival {
  std::optional<FileType> known;  // its type, if the catalog had it
  bool born = false;              // tonight's records show its birth, and so all of its writers
};
std::optional<Arrival> arrivalOf(TableReader& arrivals, ObjectId id);
// By kArrivals: its type, if it took a name before the second cut and the catalog had it.
std::optional<FileType> arrivedKnown(TableReader& arrivals, ObjectId id);

// What the source answers once the run is winding down (backup/run/wind_down_source.h).
constexpr Outcome kPostponed{Outcome::kFailed, Note::kPostponedErrno};
inline bool isPostponed(Outcome outcome) { return outcome.error == kPostponed.error; }

// Listings and lookups that a run has not reached by its wind-down.
constexpr std::string_view kPendingNamesCounter = "pending_names";
// And those that have failed.
constexpr std::string_view kFailedNamesCounter = "failed_names";

void putLookupFailed(Step& step, const Place& place, int error);
// For work that a run has not reached by its wind-down, and that could concern any object.
void leaveTreePending(ObjectId root, Step& step);
constexpr std::string_view kTreePendingCounter = "tree_pending";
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

// Lists a name that could not be looked up, and leaves its lookup outstanding. Its old row stays, since an error is no
// deletion, unless that object turns up elsewhere.
void failLookup(Step& step, const BackupState& state, const Place& place, const std::optional<NameRow>& old,
                Outcome outcome);

}  // namespace sheaf
