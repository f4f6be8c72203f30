#pragma once

// A hold is an object beside a snapshot's entry, and outweighs a tombstone. Whoever places one writes it first and
// then looks for a tombstone, so a forget at the same moment either fails the hold or has no effect. It also outbids
// the ballots for a later edition, and an erasure looks for holds once its ballot is stored. So one of the two yields.

#include "format/upkeep.h"
#include "repository/repository.h"

namespace sheaf {

// Throws Error(kNotFound) if the snapshot has been forgotten, or an erasure has come first.
void placeHold(Repository& repository, const SnapshotInfo& snapshot, const std::string& reason, bool is_alarm = false);
// Whether the hold with that key has been placed in full, and no release of it has begun.
bool isKnownAsPlaced(Store& store, const std::string& hold);
// Those of which both copies have gone. Each snapshot has only such `holds`.
std::vector<Listed> lostHolds(Store& store);
// Releases all of a snapshot's holds.
void releaseHolds(Repository& repository, const Listed& listed);
// One that is damaged has only a reason that says so.
std::vector<Hold> readHolds(Repository& repository, const Listed& listed);

// Holds a snapshot for as long as the run of that name is open, if the store can be written. Bears repeating.
void holdForRun(Repository& repository, const SnapshotInfo& snapshot, const std::string& run, const std::string& reason,
                Bytes restore = {}, Time lapses = {});
// Only warns if it cannot. With a `source` it lists no other, and takes only the holds of restores off those.
void releaseForRun(Repository& repository, const std::string& run, const std::string& source = {});
// Those with a `restore`. Each has an empty object under "restores/", so that they are found without listing all
// sources.
std::vector<Hold> holdsOfRestores(Repository& repository);

// Holds a snapshot during `body`, if the store can be written. That is for work which leaves no run to abort, so the
// hold lapses after a day. Throws Error(kNotFound) if the snapshot has been forgotten.
void holdBriefly(Repository& repository, const SnapshotInfo& snapshot, const std::string& reason,
                 const std::function<void()>& body);
// Takes such holds off `listed`, and returns their keys.
std::vector<std::string> takeLapsedHolds(Repository& repository, Listed& listed);

}  // namespace sheaf
