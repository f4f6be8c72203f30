#pragma once

// What a pull cannot read in its origin costs only the snapshots that need it. Tasks note such losses in kLosses. A
// stage then finds those snapshots, and the run plans again without them, and without any that the origin has forgotten
// meanwhile. It keeps the packs that it has fetched.

#include "upkeep/copy/admission.h"
#include "upkeep/copy/state.h"
#include "upkeep/pack_merger.h"

namespace sheaf::copy {

// What the user is told if the pull cannot go on.
[[noreturn]] void failForDamage(const std::string& damage);

// In a walker. `read` reads a catalog of the origin.
void noteCatalogLoss(Step& step, const std::function<void()>& read);
// As readCompacted(), but nothing if it has noted losses.
std::optional<Bytes> readOrNoteLosses(Repository& origin, PackFinder& finder, const PackUse& use, Step& step);

// Once a stage has left rows in kLosses, or a pass has failed. `origin` is an Offer's.
void beginBlame(Repository& origin, Stage& stage, State& state);
std::unique_ptr<Worker> makeBlameWorker(Repository& origin, Repository& copy, Services& services, const Stage& stage);
// Before endBlame(). Not for a vault, which writes nothing to its origin.
void tellOriginOfLosses(Repository& origin, SegmentCache& scratch, const Stage& stage);
// Adds to State::damaged and State::spoilt, and clears the tables for a new plan. Returns the message of one loss,
// unless it has found spoilt copies, which that plan does without.
std::optional<std::string> endBlame(SegmentCache& scratch, Stage& stage, State& state);

// Those that are not known to be damaged. It tries their manifests, and so may add to State::damaged.
std::vector<SnapshotInfo> withoutDamaged(Repository& origin, const DueSnapshots& admitted, State& state);

}  // namespace sheaf::copy
