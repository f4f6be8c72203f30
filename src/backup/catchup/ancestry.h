#pragma once

#include "backup/catalog_view.h"

namespace sheaf {

// It starts with an impossible name, so that only rules for any depth match it.
inline Bytes pathFromNowhere(ByteView path) { return Bytes("\0/", 2).append(path); }

// Where directories are, by their backlinks. It remembers a bounded number. Any fiber may use it.
class Ancestry {
 public:
  // With `late`, directories are not settled yet, and may end up at places that they left.
  Ancestry(CatalogView& catalog, TableReader* late) : catalog_(catalog), late_(late) {}

  std::optional<Place> placeOf(ObjectId directory);
  // The root if that reaches the directory, else its ancestor that has no name, or zero in a cycle.
  ObjectId top(ObjectId directory) { return climb(directory, nullptr); }
  bool reached(ObjectId directory) { return top(directory) == catalog_.root; }
  // Whether it is reached, or can be by other places of its ancestors, which then count from now on.
  bool connect(ObjectId directory);
  // From the root, with no slash at either end, or else from nowhere.
  Bytes path(const Place& place);

  // Gives a directory a place that the catalog does not show yet.
  void pin(ObjectId directory, const Place& place) { pinned_[directory] = place; }
  void forgetPins() { pinned_.clear(); }

 private:
  std::vector<Place> candidates(ObjectId directory);
  ObjectId climb(ObjectId directory, std::vector<Bytes>* names);

  CatalogView& catalog_;
  TableReader* late_;
  std::map<ObjectId, std::optional<Place>> remembered_;
  std::map<ObjectId, Place> pinned_;
};

}  // namespace sheaf
