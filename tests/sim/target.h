#pragma once

#include "restore/memory_target.h"
#include "sim/world.h"
#include "support/oracle.h"

namespace sheaf::sim {

// The users of a filesystem that a snapshot is restored to, and what they may expect of it.
class TargetUsers {
 public:
  TargetUsers(World& world, MemoryTarget& target, const SnapshotRows& snapshot)
      : world_(world), target_(target), snapshot_(snapshot) {}

  // Before the restore: puts garbage under some of the snapshot's names.
  void ruin();
  // Beside the restore: edits files, ruined or restored, until its staging areas have gone. Its inspection comes later.
  void work();
  // Throws unless the target holds their edits, and otherwise exactly what the snapshot does. `kept` is the number of
  // names that the restore says it has kept.
  void judge(uint64_t kept) const;

 private:
  struct Edit {
    ObjectId file;  // in the target
    MemoryTarget::Object result;
  };

  // Visits the snapshot's names from the top down, each with the directory of the target that is to hold it.
  void forEachName(const std::function<void(ObjectId directory, const Bytes& name, ObjectId saved)>& visit) const;
  void edit();
  void compare(ObjectId saved, ObjectId copy) const;

  World& world_;
  MemoryTarget& target_;
  const SnapshotRows& snapshot_;
  std::vector<ObjectId> garbage_;
  std::map<ObjectId, Edit> edits_;  // by the snapshot's id
};

}  // namespace sheaf::sim
