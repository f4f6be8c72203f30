#pragma once

// Choosing among the names of an object that has too many. A run keeps the last snapshot's names wherever it cannot
// look, so an object that has left such a place has its old name beside the new one. The name that was seen wins.

#include <map>
#include <set>

#include "catalog/view.h"

namespace sheaf {

class Walk;

class NameJudge {
 public:
  // What the way from the root to a name costs. Where each directory takes its cheapest name, the names form a tree.
  struct Cost {
    size_t outdated = 0;  // names on it that are the last snapshot's, of directories that this run has met elsewhere
    size_t depth = 0;
    auto operator<=>(const Cost&) const = default;
  };

  NameJudge(SegmentCache& cache, const Tables& tables, CatalogView& catalog, uint64_t base_stamp);

  // The object's places, the cheapest first.
  std::multimap<Cost, Place> rank(ObjectId id);
  // Those of its places that the run has only kept: what lies there now is not known.
  std::set<Place> unseen(ObjectId id);
  // Whether it may have left one of its places unnoticed, also one where this run has met it.
  bool mayHaveLeft(ObjectId id);

 private:
  struct Name {
    Place place;
    bool is_new = false;    // this run has written it
    bool outdated = false;  // it has not, but another of the object's
  };

  std::vector<Name> namesOf(ObjectId id);
  Cost costOf(ObjectId directory);
  bool liesUnseen(ObjectId directory);
  bool hasNote(const Note& note);

  CatalogView& catalog_;
  TableReader unlisted_;
  TableReader unseen_;
  TableReader notes_;
  const uint64_t base_stamp_;
};

// A night that closes cannot tell which link a file has lost, if it has seen fewer than the file has left. The file
// then keeps all its names, and is pending. True if that is so. `seen` and `all` count its names.
bool keepsAllNames(Walk& walk, ObjectId id, ObjectRecord record, size_t seen, size_t all, Step& step);

}  // namespace sheaf
