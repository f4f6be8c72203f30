#pragma once

// What a copy takes from its origin. Whoever controls the origin has the master key, so that something authenticates
// does not make it true. The rule is that nothing which arrives changes what an earlier snapshot of the copy reads:
//
// 1. Contents are known by their pack, wherever that lies. A pull takes no byte of a pack that a snapshot of the copy
//    uses, even if the copy has lost it.
// 2. Snapshots are known by their ids. A pull takes none whose id the copy has ever listed.
// 3. All else is written anew, under keys that the copy draws: segments, manifests, entries, holds, twins, bundles
//    and their rows. No pack table, tombstone or note is taken. What a pull stores of a pack is later than all that
//    earlier pulls have left of it, and than all that a prune makes of those.
// 4. For retention, a snapshot is dated by the copy's clock.
// 5. The origin's ledger is never asked, since the origin says where it is, and so who gets the puller's login.
// 6. What the copy has erased does not come back (sifting.h). If it does not know what that was, the source is refused
//    until the origin has erased the same.
//
// A vault also takes no holds, writes nothing to its origin, counts each pull as one night, and has an alarm (alarm.h).

#include "repository/repository.h"
#include "upkeep/copy/copy.h"
#include "upkeep/pack_uses.h"

namespace sheaf {

enum class PackAdmission : uint8_t {
  kPresent,   // the copy's own serves
  kFetch,     // from the origin
  kOwnFirst,  // from the origin only if the copy has no object of it
  // The parts that the copy's snapshots do not use, from the origin. An extract and a later snapshot each use parts of
  // a pack that the other does not, and one may have arrived alone.
  kWiden,
};

// Rule 1. `present` is what the copy's snapshots use of the pack, and `all_read` says that every catalog could be read.
PackAdmission admitPack(const PackUse& wanted, const PackUse& present, bool all_read);

struct DueSnapshots {
  std::vector<SnapshotInfo> snapshots;          // the origin's, oldest first
  std::map<std::string, SnapshotInfo> heads;    // the copy's, by source, which those come after
  std::map<std::string, std::string> refusals;  // by source: why nothing of it is taken
  std::vector<DamagedSnapshot> unreadable;  // due too, but their entries are damaged, so only their keys tell of them
  std::vector<SnapshotInfo> declined;       // extracts, by rule 6
};

// Rule 2. An empty `source` means all.
DueSnapshots admitSnapshots(Repository& origin, Repository& copy, const std::string& source);

// Rule 4: the snapshot as the copy lists it, but for its sequence and manifest. `head` is the copy's from before this
// pull, or has no id.
SnapshotInfo arrived(SnapshotInfo info, const SnapshotInfo& head, Time now, bool vault);

}  // namespace sheaf
