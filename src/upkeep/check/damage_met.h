#pragma once

#include <set>

#include "browse/snapshot_reader.h"
#include "repository/repository.h"

namespace sheaf {

// Hands the damage that a reader has met to the next check, which otherwise reads no contents.
class DamageMet {
 public:
  // All packs of the file are suspect, since its reader has stopped at the first bad one.
  void add(SnapshotReader& snapshot, const std::function<Bytes()>& path);
  // For damage that cannot be traced to a file.
  void addUntraced() { untraced_ = met_ = true; }
  // Notes it in the repository, and tells the user which check leads on. Does nothing if there was none.
  void tell(Repository& repository) const;

 private:
  std::set<PackId> packs_;
  bool met_ = false;
  bool untraced_ = false;
};

}  // namespace sheaf
