#pragma once

#include "backup/run/change_list.h"
#include "catalog/view.h"

namespace sheaf {

// Makes hints for saved names, for all of a walker's tasks in one stage. A name with a very long path gets the hint for
// all below a directory on its way, and a way up ends at the first directory that it knows. Without either, the hints
// for one deep folder would cost the square of its depth.
class HintMaker {
 public:
  explicit HintMaker(CatalogView& catalog) : catalog_(catalog) {}

  // Nothing if the root does not reach the place.
  std::optional<Bytes> keyOf(const Place& place, Hint hint);

 private:
  // A directory's path, up to the name that makes it very long. Null if the root does not reach it.
  using Path = std::shared_ptr<const Bytes>;

  Path pathOf(ObjectId directory);
  // Adds the steps from `directory` up to one whose path it can tell, and returns that path.
  Path climb(ObjectId directory, std::vector<Place>& way);
  void remember(ObjectId directory, const Path& path);

  CatalogView& catalog_;
  std::map<ObjectId, Path> known_;
  size_t known_bytes_ = 0;
};

}  // namespace sheaf
