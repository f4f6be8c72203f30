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

  // The root alone, if that reaches the directory by any way. Otherwise its ancestors that have no name, of which
  // arbitration may yet give one to any.
  std::vector<ObjectId> tops(ObjectId directory);
  bool reached(ObjectId directory) { return tops(directory) == std::vector{catalog_.root}; }

  // The directory's state in the exclude rules, for each path that the rules let in and that it may have had at the
  // instant between the cuts. Once departures have been followed, and until arbitration, the true one is among them.
  std::set<Bytes> states(ObjectId directory);
  // The same for a directory at `place`, whose parent has `above`.
  std::set<Bytes> statesBelow(const std::set<Bytes>& above, const Place& place) const;

 private:
  std::vector<ObjectId> parentsOf(ObjectId directory);
  std::vector<Place> candidates(ObjectId directory);

  CatalogView& catalog_;
  TableReader& late_;
  const ExcludeRules& rules_;
  std::map<ObjectId, std::vector<ObjectId>> parents_;
  std::map<ObjectId, std::set<Bytes>> states_;
};

}  // namespace sheaf
