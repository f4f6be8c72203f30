#pragma once

#include "restore/memory_target.h"
#include "restore/restore.h"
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
  // Before the restore: lists a few directories that are to be handed over first.
  void askForOrder(RestoreParameters& parameters);
  // Beside the restore: edits files, ruined or restored, until the staging areas of their wave have gone. Its
  // inspection comes later. They also edit what has been handed over.
  void work();
  // After the restore. No late walker may bring them back.
  void removeFiles();
  // Throws unless the target holds their edits, and otherwise exactly what the snapshot does. `kept` is the number of
  // names that the restore says it has kept.
  void judge(uint64_t kept) const;

 private:
  struct Edit {
    ObjectId file;  // in the target
    MemoryTarget::Object result;
    bool is_handed_over = false;
  };

  // Visits the snapshot's names from the top down, each with the directory of the target that is to hold it.
  void forEachName(const std::function<void(ObjectId directory, const Bytes& name, ObjectId saved)>& visit) const;
  size_t waveOf(ObjectId saved) const;
  bool hasArea(restoring::Area area) const;
  void edit();
  void compare(ObjectId saved, ObjectId copy) const;

  World& world_;
  MemoryTarget& target_;
  const SnapshotRows& snapshot_;
  std::vector<ObjectId> garbage_;
  std::vector<ObjectId> order_;
  std::map<ObjectId, Edit> edits_;  // by the snapshot's id
  std::set<ObjectId> removed_;      // likewise
};

}  // namespace sheaf::sim
