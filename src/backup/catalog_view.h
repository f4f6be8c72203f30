#pragma once

// Reading and changing the catalog that a run is building.

#include "backup/context.h"

namespace sheaf {

// The catalog as it was when the stage began: a stage never sees its own rows.
class CatalogView {
 public:
  CatalogView(SegmentCache& cache, const Tables& tables, ObjectId root);

  std::optional<ObjectRecord> record(ObjectId id);
  std::optional<NameRow> name(const Place& place);
  // By its backlinks; at most `most`.
  std::vector<Place> places(ObjectId id, size_t most);
  // Whether the directory's listed ranges leave no gap.
  bool fullyListed(ObjectId id);
  // From the root, with no slash at either end. Nothing if the root does not reach the directory.
  std::optional<Bytes> path(ObjectId directory);

  TableReader names;
  TableReader objects;
  const ObjectId root;
};

// A name and its backlink. Within a stage a put beats an erase, so a name may be erased and put anew.
void putName(Step& step, const Place& place, const NameRow& row);
void eraseName(Step& step, const Place& place, const NameRow& row);
void putNote(Step& step, const Note& note);

// After this stage, if the object has no backlink, drops it with all that only it leads to.
void dropIfNameless(Step& step, ObjectId id);

}  // namespace sheaf
