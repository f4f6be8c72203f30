#pragma once

// Reading and changing the catalog that a run is building.

#include "engine/partition.h"
#include "format/catalog.h"
#include "format/snapshot.h"

namespace sheaf {

// The catalog as it was when the stage began: a stage never sees its own rows.
class CatalogView {
 public:
  CatalogView(SegmentCache& cache, const Tables& tables, ObjectId root);

  void expectScatteredLookups();
  // Fetches the rows of these objects and of all directories above them, a level at a time, for lookups that follow.
  // The cache has room for those of `kMostPrefetched`.
  void prefetchWaysUp(std::vector<ObjectId> ids);
  static constexpr size_t kMostPrefetched = 512;

  std::optional<ObjectRecord> record(ObjectId id);
  std::optional<NameRow> name(const Place& place);
  // By its backlinks; at most `most`.
  std::vector<Place> places(ObjectId id, size_t most);
  // Whether the directory's listed ranges leave no gap.
  bool fullyListed(ObjectId id);
  // Until a run has settled, a directory may have several names, and some of them in directories that have none. These
  // three take a name that the root reaches.
  // The object's place, its directory's, and so on. Nothing if the root does not reach it.
  std::optional<std::vector<Place>> wayUp(ObjectId id);
  // The first of those; failing that, any place that it has.
  std::optional<Place> placeOf(ObjectId id);
  // The same way from the root, with no slash at either end.
  std::optional<Bytes> path(ObjectId directory);

  TableReader names;
  TableReader objects;
  const ObjectId root;
};

std::optional<ObjectRecord> findRecord(TableReader& objects, ObjectId id);

// A name and its backlink. Within a stage a put beats an erase, so a name may be erased and put anew.
void putName(Step& step, const Place& place, const NameRow& row);
void eraseName(Step& step, const Place& place, const NameRow& row);
void putNote(Step& step, const Note& note);

// The keys of one part of an object's rows.
KeyRange partRange(ObjectId id, ObjectPart part);

// Follows a directory's listed ranges, in key order.
class Coverage {
 public:
  void add(uint64_t from, uint64_t to) {
    // An empty range marks a listing that failed.
    broken_ = broken_ || from > reached_ || from == to;
    reached_ = std::max(reached_, to);
  }
  bool whole() const { return !broken_ && reached_ == UINT64_MAX; }

 private:
  uint64_t reached_ = 0;
  bool broken_ = false;
};

}  // namespace sheaf
