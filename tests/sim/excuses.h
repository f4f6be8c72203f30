#pragma once

#include "support/memory_filesystem.h"
#include "support/oracle.h"

namespace sheaf::sim {

// Judges what a series of snapshots says that it lacks. Only a server that is down explains an error or a blind place,
// and only of an object that needs it.
class Excuses {
 public:
  explicit Excuses(const MemoryFilesystem& filesystem) : filesystem_(filesystem) {}

  // Before each change to the filesystem.
  void noteSilentNames(ObjectId directory = MemoryFilesystem::kTop);
  // After each night's check.
  void endOutage() { silent_names_.clear(); }
  // For each snapshot in turn. Throws if it has a note or a blind place that nothing explains.
  void check(const SnapshotInfo& info, const SnapshotRows& rows, const std::vector<Doubt>& doubts, bool may_be_late);

  bool rescanLackedLog() const { return rescan_lacked_log_; }

 private:
  bool liesBehindOutage(const SnapshotRows& rows, ObjectId directory) const;
  bool hasChangedSince(Time time) const;
  bool mayBeUnproved(const SnapshotInfo& info, const Note& note) const;

  const MemoryFilesystem& filesystem_;
  std::map<ObjectId, uint64_t> silenced_;  // what an outage has hidden, and in which night
  uint64_t rescan_began_ = 0;              // tonight, unless this night goes on with a rescan
  std::set<ObjectId> once_silenced_;       // since the last complete night
  std::set<ObjectId> busy_in_doubt_;       // on some night, and not read since
  bool rescan_lacked_log_ = false;         // on any of its nights
  bool is_in_doubt_ = false;               // the last snapshot
  std::set<Place> silent_names_;           // that have led to the server that is down tonight
};

}  // namespace sheaf::sim
