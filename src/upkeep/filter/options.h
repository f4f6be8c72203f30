#pragma once

// A snapshot records the patterns and paths that its run was given. An erasure blanks those that name what it takes.

#include "upkeep/filter/tasks.h"

namespace sheaf::filter {

// For all fibers of a walker.
class OptionEraser {
 public:
  explicit OptionEraser(Tools& tools) : tools_(tools) {}
  // Returns whether it has changed any.
  bool apply(Snapshot& snapshot, Step& step);

 private:
  bool goes(const Bytes& path);
  void findTops(const std::set<Bytes, std::less<>>& names, Step& step);

  Tools& tools_;
  Budget turn_{1};
  std::map<Bytes, bool> path_goes_;
  std::map<Bytes, bool> is_top_;  // whether something of that name goes from a directory that stays
};

}  // namespace sheaf::filter
