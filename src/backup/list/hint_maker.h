#pragma once

#include "backup/run/change_list.h"
#include "catalog/view.h"

namespace sheaf {

// Makes one task's hints for saved names. A name with a very long path gets the hint for all below a directory on its
// way. Otherwise the hints for one deep folder would take the square of its depth.
class HintMaker {
 public:
  explicit HintMaker(CatalogView& catalog) : catalog_(catalog) {}

  // Nothing if the root does not reach the place.
  std::optional<Bytes> keyOf(const Place& place, Hint hint);

 private:
  CatalogView& catalog_;
  std::map<ObjectId, std::shared_ptr<const Bytes>> covering_;  // for the deep directories that it has passed
};

}  // namespace sheaf
