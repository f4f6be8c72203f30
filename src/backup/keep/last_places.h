#pragma once

// A saved object that has left its place may have gone to where the run has not looked. It then keeps its last place,
// unless it is known to be deleted, and that name is listed. That holds while any names are pending.

#include "backup/walk/walk.h"

namespace sheaf {

// For an object that the snapshot shows at a place which it has left, for one that is not known. If it may hold what
// was written there, only its owner may read it.
void closeIfItMayHoldNews(Walk& walk, ObjectId id, const ObjectRecord& record, Step& step);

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
  // The way up from `directory`, through the last places of those that have lost their names.
  struct Way {
    std::vector<ObjectId> nameless;
    bool reaches_root = true;  // it may not, as when one of them has moved into another
    ObjectId last_moved;       // the last on it that has a name in another directory than before
  };
  Way wayUp(ObjectId id, ObjectId directory);
  void undoMove(ObjectId directory, Step& step);
  void keepAsPending(ObjectId directory, Step& step);
  void give(const Place& place, const NameRow& row, Step& step);

  Walk& walk_;
  const bool leaves_pending_;
};

}  // namespace sheaf
