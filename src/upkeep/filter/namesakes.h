#pragma once

// A backup stores a small file anew even if it has replaced one with the same bytes. So unlike larger ones, the two
// share no contents by which an erasure could get from one to the other.

#include "repository/contents.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {

// For one task.
class Namesakes {
 public:
  explicit Namesakes(Tools& tools) : tools_(tools) {}

  // For a version of a small file: the contents of other files that have had one of its paths, its owner and its bytes.
  // Their paths count in turn.
  std::vector<ContentRef> contentsLike(ObjectId id, const ObjectRecord& record);

 private:
  // All that have had one of those names, in the same directory or in one of its namesakes.
  std::set<ObjectId> at(const Versions<Bytes>& backlinks);
  void learnDirectory(ObjectId directory);
  ObjectVersions versionsOf(ObjectId id);
  bool areAlike(const ObjectRecord& one, const ObjectRecord& other);

  Tools& tools_;
  std::map<ObjectId, std::set<ObjectId>> directories_;  // with their namesakes, and themselves
};

}  // namespace sheaf::filter
