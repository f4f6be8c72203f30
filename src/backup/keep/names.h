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

  struct Parent {
    ObjectId id;
    bool outdated = false;
  };

  std::vector<Name> namesOf(ObjectId id);
  std::vector<Parent> parentsOf(ObjectId directory);
  Cost cheapestWay(ObjectId directory);
  Cost costOf(ObjectId directory);
  bool liesUnseen(ObjectId directory);
  bool hasNote(const Note& note);

  CatalogView& catalog_;
  TableReader unlisted_;
  TableReader unseen_;
  TableReader notes_;
  const uint64_t base_stamp_;
  // Under heavy churn each directory has many names, and the ways of all objects cross.
  std::map<ObjectId, std::vector<Parent>> parents_;
  std::map<ObjectId, Cost> costs_;
};

// Without a log, no file has more names than links unless the verdict owns up to it, as pending or as an error. The
// seal holds that: the audit finds the files that were read, and this the skipped ones, whichever night skipped them.
bool hasSurplusNames(CatalogView& catalog, const Note& skip, const ObjectRecord& record);

// A count of links does not say which name has gone, and a link that comes or goes as it is read makes it look like a
// move. So a night that is cut short takes a name from a file only if a listing or a lookup has shown it gone.
bool isCutShort(const Walk& walk);
// But a file that had one link tonight, and had not changed since the walk began, has only the name that was seen.
bool hasMovedBefore(Walk& walk, ObjectId id, const ObjectRecord& record, size_t seen);
// For a file that is then left with more names than links. It is listed until a later night has seen which are true.
void keepAllNames(ObjectId id, ObjectRecord record, Step& step);
// Nor does a count choose among names that errors hide: they go only once all links have been seen elsewhere. This is
// for a file that so keeps more names than it had links when it was read, or that had more at another time.
void raiseCount(ObjectId id, ObjectRecord record, size_t names, Step& step);

}  // namespace sheaf
