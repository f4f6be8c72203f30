#pragma once

// What a pull has to do with erasures. A copy never erases because its origin did.

#include "upkeep/erase/records.h"

namespace sheaf {

// Why the snapshots that are `due` of that source could bring back what the copy has erased and does not remember
// (records.h), if they could. Each such erasure is judged until a pull has passed it: what comes later was saved from
// the source again.
std::optional<std::string> whyPullUndoesErasure(Repository& origin, Repository& copy, const std::string& source,
                                                const std::vector<SnapshotInfo>& due);

// Whether a pull that adds to the copy's packs could undo such an erasure, if it brings what a night of that time
// saved.
bool mayKeepWhatCopyErased(Repository& origin, Repository& copy, const std::string& source, Time started);

// Whether the origin has erased the same from all snapshots in which the copy's `own` has found it.
bool hasErasedLikewise(Repository& origin, const Erasure& own);

// Brings the trails of the origin's erasures (upkeep/filter/trail.h), for the sources that the copy has. The snapshots
// that tie a file's names together may reach it only without that file. An empty `source` means all. It takes what it
// stores from `room`, and returns the sources for which that was too little.
std::vector<std::string> copyTrails(Repository& origin, Repository& copy, const std::string& source, uint64_t& room);

}  // namespace sheaf
