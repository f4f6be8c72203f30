#pragma once

#include <map>

#include "base/fiber.h"
#include "simfs/server/namespace.h"
#include "simfs/server/peer_protocol.h"

namespace sheaf::simfs {

// What this server holds for changes that other servers coordinate. A lock is on one name, or with
// an empty name on a whole object, which for a directory includes its names.
class Locks {
 public:
  // Whether a reader has to wait. A directory's attributes can be read while names in it are locked.
  bool hides(Id id, ByteView name = {}) const { return !owners_.empty() && (owned(id, {}) || owned(id, name)); }
  // Whether a change has to wait, because of any but itself.
  bool blocks(Id id, ByteView name, std::optional<ChangeId> change = std::nullopt) const;
  // False if it is blocked.
  bool lock(ChangeId change, Id id, ByteView name);
  // False if the request's locks are not all held.
  bool holdsAll(const Prepare& request) const;
  // Also locks the objects that it makes.
  void prepare(Prepare request, Stamp stamp);
  // Unlocks, and gives what was prepared.
  std::optional<Effects> release(ChangeId change);

  std::vector<ChangeId> heldSince(Instant time) const;
  bool preparedBefore(Stamp stamp) const;

 private:
  struct Hold {
    Instant since = now();
    std::vector<LockKey> keys;
    std::optional<Effects> effects;
    Stamp prepared = UINT64_MAX;
  };

  using Owners = std::map<Bytes, ChangeId, std::less<>>;  // by name

  std::optional<ChangeId> owned(Id id, ByteView name) const;

  std::map<ChangeId, Hold> holds_;
  absl::flat_hash_map<Id, Owners> owners_;
};

// Looks at an inode, or at one name of a directory.
void inspect(const Namespace& names, Id id, ByteView name, Sight& sight);

}  // namespace sheaf::simfs
