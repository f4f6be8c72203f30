#pragma once

#include <map>

#include "base/fiber.h"
#include "simfs/server/namespace.h"
#include "simfs/server/peer_protocol.h"

namespace sheaf::simfs {

// What this server holds for changes that other servers coordinate.
class Locks {
 public:
  bool locked(Id id) const { return !owners_.empty() && owners_.contains(id); }
  bool lockedByOther(ChangeId change, Id id) const { return locked(id) && owners_.at(id) != change; }
  // False if another change has it.
  bool lock(ChangeId change, Id id);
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
    std::vector<Id> ids;
    std::optional<Effects> effects;
    Stamp prepared = UINT64_MAX;
  };

  std::map<ChangeId, Hold> holds_;
  absl::flat_hash_map<Id, ChangeId> owners_;
};

// Looks at an inode, or at one name of a directory.
void inspect(const Namespace& names, Id id, ByteView name, Sight& sight);

}  // namespace sheaf::simfs
