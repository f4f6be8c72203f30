#pragma once

// A saved object that has left its place may have gone to where the run has not looked. It then keeps its last place,
// unless it is known to be deleted, and that name is listed. That holds while any names are pending.

#include "backup/walk/walk.h"

namespace sheaf {

class LastPlaces {
 public:
  LastPlaces(Walk& walk, const Stage& stage);

  // Whether this stage keeps anything.
  bool active() const { return leaves_pending_; }
  // If so, for an object that has no name left. False if it is to be dropped.
  bool keep(ObjectId id, const ObjectRecord& record, Step& step);
  // Whether the entries of a directory that is dropped may have moved.
  bool mayKeepEntries(ObjectId directory);
  // Lists the name, and has the next run look it up.
  void list(const Place& place, Step& step) const;

 private:
  bool mayLive(ObjectId id, const ObjectRecord& record);
  std::optional<Place> placeFor(ObjectId id, FileType type);
  // Those on the way up from `directory` that have lost their names. Nothing if their last places lead to no root, as
  // when one has moved into another.
  std::optional<std::vector<ObjectId>> namelessAbove(ObjectId id, ObjectId directory);
  void keepAsPending(ObjectId directory, Step& step);
  void give(const Place& place, const NameRow& row, Step& step);

  Walk& walk_;
  const bool leaves_pending_;
};

}  // namespace sheaf
