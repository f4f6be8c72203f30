#pragma once

// The store's list of snapshots: "snapshots/<source>/<sequence>-<id>-<writer>" holds a SnapshotInfo,
// and a key with ".forgotten" appended is a tombstone. Publishing may be repeated, so a snapshot may
// have several entries; one tombstone that `forget` wrote outweighs them all. A key with ".held" appended is a
// hold (repository/holds.h), which outweighs a tombstone. Old tombstones are gathered (repository/graveyards.h).
// The writer of a later edition starts with "v<edition>.", and such an entry outweighs the earlier ones.

#include <set>

#include "crypto/sealer.h"
#include "format/snapshot.h"
#include "store/store.h"

namespace sheaf {

constexpr std::string_view kTombstoneSuffix = ".forgotten";

// What the keys alone tell of a snapshot.
struct Listed {
  std::string source;
  uint64_t sequence = 0;
  std::string id;
  std::vector<std::string> entries;
  std::vector<std::string> tombstones;
  std::vector<std::string> holds;
  std::optional<SnapshotInfo> unlisted;      // a head that has no entry
  std::vector<std::string> void_tombstones;  // see readListing()
  std::string graveyard;                     // that has one of its tombstones, which may then be no object

  bool forgotten() const { return !tombstones.empty() && holds.empty(); }
  // The highest that one of its entries has.
  uint64_t edition() const;
  std::string tombstoneKey(const std::string& writer) const;
  bool hasTombstoneOf(const std::string& writer) const;
  // Only a gap in the sequence shows it, and its id is made up.
  bool lost() const { return entries.empty() && tombstones.empty() && holds.empty() && !unlisted; }
};

// A reader can hold a head before it has an entry. That lists it only until the hold is released.
inline bool lacksEntry(const Listed& listed) { return listed.entries.empty() && listed.tombstones.empty(); }

// Of keys in order, without what their graveyards hold.
std::vector<Listed> parseKeys(const std::vector<std::string>& keys);
// By source and sequence. An empty `source` means all. A listing cannot show that it lacks a source's newest
// snapshots: for that, give the `heads` that the ledger held before the call. It believes every tombstone.
std::vector<Listed> parseListing(Store& store, const std::string& source = {},
                                 const std::vector<SnapshotInfo>& heads = {});
// Takes out what cannot be a snapshot's, and would stop all work: an unreadable entry without a manifest, or a
// tombstone, that takes another's number or comes last. `heads` only saves reading.
std::vector<Listed> takeStrays(Store& store, Sealer& sealer, std::vector<Listed>& listing,
                               const std::vector<SnapshotInfo>& heads);
// For a snapshot that has lost an object: whether a tombstone explains it.
bool isForgotten(Store& store, const std::string& id);
// Whether it has a tombstone, and its holds are only listed: a listing may lag behind their release. That is enough to
// leave it out of an answer, but not to delete by.
bool isReleased(Store& store, const Listed& listed);
// The one that an id or a prefix names, of those that are not forgotten.
const Listed& findListed(const std::vector<Listed>& listing, const std::string& name);
// Nothing if it has been forgotten since. Throws Error(kDamaged).
std::optional<SnapshotInfo> readListed(Store& store, Sealer& sealer, const Listed& listed);
// The source that it is an extract of, if it is one and can be read. Most sources' names tell that without a read.
std::string extractOf(Store& store, Sealer& sealer, const Listed& listed);
void addListed(Store& store, Sealer& sealer, const SnapshotInfo& info);
// The entries that one of that edition outweighs.
std::vector<std::string> entriesBefore(const Listed& listed, uint64_t edition);
// Throws Error(kNotFound) if `listed` is a later edition of that snapshot.
void requireEdition(const Listed& listed, const SnapshotInfo& info);
// `holder` is [a-z0-9._].
std::string holdKey(const SnapshotInfo& info, const std::string& holder);
// Leaves a tombstone of that writer, then removes the entries. Bears repeating.
void forgetListed(Store& store, const Listed& listed, const std::string& writer);

}  // namespace sheaf
