#pragma once

// Where in a snapshot the damage lies that the repository has on record.

#include <set>

#include "browse/snapshot_reader.h"
#include "repository/contents.h"
#include "repository/repository.h"

namespace sheaf {

// The files of a source's newest snapshot that wait to be stored again.
struct ReportedFiles {
  std::vector<ObjectId> ids;
  bool may_be_any = false;  // there are too many to trace, or the catalog is damaged
};
// None for an earlier snapshot.
ReportedFiles reportedFilesOf(Repository& repository, SnapshotReader& snapshot);

// Reads only those pieces of files that lie in suspect packs. For the snapshots of one source.
class DamageSearch {
 public:
  DamageSearch(Repository& repository, const std::vector<PackId>& suspects);

  bool isDamaged(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record);
  // Of a file or of the catalog. While there are suspects, it lists all below that directory.
  bool hasDamageBelow(SnapshotReader& snapshot, const Bytes& path);

 private:
  std::set<PackId> suspects_;
  ContentReader contents_;
  Bytes last_found_;  // the next snapshot is likely to share it
};

}  // namespace sheaf
