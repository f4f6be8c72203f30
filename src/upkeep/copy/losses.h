#pragma once

// What a pull cannot read in its origin costs only the snapshots that need it. Tasks note such losses in kLosses. A
// stage then finds those snapshots, and the run plans again without them, and without any that the origin has forgotten
// meanwhile. It keeps the packs that it has fetched.

#include "upkeep/copy/state.h"
#include "upkeep/pack_merger.h"

namespace sheaf::copy {

// What the user is told if the pull cannot go on.
[[noreturn]] void failForDamage(const std::string& damage);

// In a walker. `read` reads a catalog of the origin.
void noteCatalogLoss(Step& step, const std::function<void()>& read);
// As readCompacted(), but nothing if it has noted losses.
std::optional<Bytes> readOrNoteLosses(Repository& origin, PackFinder& finder, const PackUse& use, Step& step);

// Once a stage has left rows in kLosses.
void beginBlame(Repository& origin, Stage& stage, State& state);
std::unique_ptr<Worker> makeBlameWorker(Repository& origin, SegmentCache& scratch, const Stage& stage);
// Before endBlame(). Not for a vault, which writes nothing to its origin.
void tellOriginOfLosses(Repository& origin, SegmentCache& scratch, const Stage& stage);
// Adds to State::damaged, and clears the tables for a new plan. Returns the message of one loss.
std::string endBlame(SegmentCache& scratch, Stage& stage, State& state);

// Those of `due` that are not known to be damaged. It tries their manifests, and so may add to State::damaged.
std::vector<SnapshotInfo> withoutDamaged(Repository& origin, std::vector<SnapshotInfo> due, State& state);

}  // namespace sheaf::copy
