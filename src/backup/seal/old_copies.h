#pragma once

// A file that could not be read keeps its last copy, under tonight's names. Its owner may have redacted it before
// taking it out of a closed directory, or opening that. So a copy that has lost a guard is closed to all but its owner.

#include "backup/walk/walk.h"

namespace sheaf {

class OldCopies {
 public:
  explicit OldCopies(Walk& walk) : walk_(walk) {}

  void closeIfUnguarded(ObjectId id, const ObjectRecord& record, Step& step);

 private:
  // The closed directories at and above one.
  using Guards = std::vector<Attributes>;
  using Known = std::map<ObjectId, std::optional<Guards>>;

  // Nothing if the catalog's root does not reach it.
  static std::optional<Guards> guardsOf(CatalogView& catalog, Known& known, ObjectId directory);

  Walk& walk_;
  Known earlier_;
  Known present_;
};

}  // namespace sheaf
