#pragma once

// What a listing or a batch leaves when it is cut short, or fails (journal/what-pending-owes.md).
//
// A pending directory still needs only the names that the catalog lacks. Whatever else was still to be done in it
// must be written down apart: entry by entry, in kUnscannedTable, or in kUnseenTable. After an error all is
// outstanding, but its note shares a key with "pending", so kFailedListingsTable remembers it until a listing takes all
// entries.

#include "backup/walk/walk.h"

namespace sheaf {

// For each listing, or part of one, that has read what it could. `failure` may be a cut.
void settleListing(Walk& walk, const Node& directory, bool is_first_part, const std::optional<Outcome>& failure,
                   Step& step);
// For a batch whose directory could not be opened, though it is there.
void leaveBatch(Walk& walk, const BatchTask& batch, Outcome outcome, Step& step);

}  // namespace sheaf
