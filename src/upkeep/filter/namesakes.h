#pragma once

// Two files share their stored contents only if one has replaced the other between two nights, and is not small. Other
// files with the same path and bytes have nothing in common by which an erasure could get from one to the other.

#include "repository/contents.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {

// For one task.
class Namesakes {
 public:
  explicit Namesakes(Tools& tools) : tools_(tools) {}

  // For a version of a file, which those snapshots have: a piece of each other file that has had one of its paths, its
  // owner and its bytes. Their paths count in turn.
  std::vector<ContentRef> contentsLike(ObjectId id, const ObjectRecord& record, const SnapshotSet& snapshots);

 private:
  using Objects = std::map<ObjectId, SnapshotSet>;
  using Directory = std::pair<ObjectId, SnapshotSet>;  // at the paths that it has in those
  // Of one version.
  struct Pieces {
    uint64_t hash = 0;  // of the chunks' places and digests
    ContentRef first;   // that is no hole
  };

  // What has had one of those names, in the same directory or in another at its path.
  Objects at(const Versions<Bytes>& backlinks);
  void learn(const Directory& directory);
  ObjectVersions versionsOf(ObjectId id);
  Pieces piecesOf(ObjectId id, const ObjectRecord& record, const SnapshotSet& snapshots);
  bool mayBeAlike(const ObjectRecord& one, const ObjectRecord& other);

  Tools& tools_;
  Objects roots_;
  std::map<Directory, Objects> directories_;  // each with itself, and with the others while they had its path
};

}  // namespace sheaf::filter
