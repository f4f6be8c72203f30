#pragma once

// A marker is an empty object, "markers/<time>-<writer>", which its writer looks for later: a store that lacks it is
// another store, or has been put back to an earlier state.

#include "store/store.h"

namespace sheaf {

std::string newMarkerKey();
// Removes those that their writers have left, after a month.
void sweepMarkers(Store& store);
// All that releases before 0.6.0 have written.
void removeOldMarkers(Store& store);

// Releases before 0.6.0 read this key as the tombstone of a snapshot that their ledger does not know, whichever ledger
// that is, and so refuse to delete anything. An upgrade writes it, and this release passes over it.
constexpr const char* kUpgradeTombstone = "snapshots/upgraded/0000000001-of.a.newer.release-0.forgotten";

}  // namespace sheaf
