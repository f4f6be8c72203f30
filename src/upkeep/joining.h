#pragma once

// What the programs share that write joined bundles, or look for them.

#include "engine/program.h"
#include "repository/joined_bundle.h"
#include "repository/pack_finder.h"
#include "repository/repository.h"

namespace sheaf {

// In a task: gathers the rows of a bundle that it has stored.
void putPlaces(const PlacedPacks& packs, Step& step, TableId table);
// On the lead: makes a layer of those, and empties the table.
void storePlaces(Repository& repository, SegmentCache& scratch, Stage& stage, TableId table);

// Of a copy that has its length. It reads nothing of a bundle that `listed`, a table of keys and sizes, has in full.
// Throws Error(kDamaged).
PackHeader headerOfWhole(PackFinder& finder, TableReader& listed, const PackId& pack);

}  // namespace sheaf
