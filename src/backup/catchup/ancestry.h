#pragma once

#include <set>

#include "backup/run/context.h"
#include "exclude/exclude.h"

namespace sheaf {

// Where directories are, by their backlinks. It remembers a bounded number. Any fiber may use it.
class Ancestry {
 public:
  Ancestry(CatalogView& catalog, TableReader& late, const ExcludeRules& rules)
      : catalog_(catalog), late_(late), rules_(rules) {}

  std::optional<Place> placeOf(ObjectId directory);
  // The root if that reaches the directory, else its ancestor that has no name, or zero in a cycle.
  ObjectId top(ObjectId directory);
  bool reached(ObjectId directory) { return top(directory) == catalog_.root; }

  // The directory's state in the exclude rules, for each path that the rules let in and that it may have had at the
  // instant between the cuts. Once departures have been followed, and until settling, the true one is among them.
  std::set<Bytes> states(ObjectId directory);
  // The same for a directory at `place`, whose parent has `above`.
  std::set<Bytes> statesBelow(const std::set<Bytes>& above, const Place& place) const;

 private:
  std::vector<Place> candidates(ObjectId directory);

  CatalogView& catalog_;
  TableReader& late_;
  const ExcludeRules& rules_;
  std::map<ObjectId, std::optional<Place>> places_;
  std::map<ObjectId, std::set<Bytes>> states_;
};

}  // namespace sheaf
