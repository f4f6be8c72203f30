#pragma once

#include <set>

#include "browse/snapshot_reader.h"
#include "repository/repository.h"

namespace sheaf {

// Hands the damage that a reader has met to the next backup, and to the next check, which otherwise reads no contents.
class DamageMet {
 public:
  // All packs of the file are suspect, since its reader has stopped at the first bad one.
  void add(SnapshotReader& snapshot, const std::function<Bytes()>& path);
  // For a reader that has stopped at the first damage below that directory, and has noted its pack.
  void addBelow(Repository& repository, SnapshotReader& snapshot, const Bytes& path);
  // Notes it in the repository, and tells the user which check leads on. Does nothing if there was none.
  void tell(Repository& repository) const;

 private:
  Snapshot snapshot_;
  std::set<ObjectId> files_;
  std::set<PackId> packs_;
  bool met_ = false;
  bool untraced_ = false;
};

}  // namespace sheaf
