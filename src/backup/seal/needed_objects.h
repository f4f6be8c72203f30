#pragma once

// Each snapshot carries a table of the objects in which its packs were found (kNeededTable). So the next night need not
// read the catalog to know that they are all there. Only if one has gone, to prune or by a loss, does it look for the
// packs that lay in it.

#include "backup/run/planner.h"
#include "repository/contents.h"

namespace sheaf {

// Whether the last snapshot has no such table, so that each of its packs must be looked for.
bool baseListsNoObjects(BackupContext& context, const BackupState& state);
void carryNeededObjects(Planner& run);
void noteNeeded(Step& step, const PackId& pack, const PackHolder& holder);

class NeededObjects {
 public:
  NeededObjects(BackupContext& context, const Stage& stage, const BackupState& state);

  TableReader& table() { return needed_; }
  // Moves the rows of those that the store lacks to kGoneTable.
  void check(const KeyRange& range, Step& step);

  // After that: whether an object has gone that a pack of this one's run may have lain in, and that this one may.
  bool runMayHaveMoved(const PackId& pack);
  bool mayHaveMoved(const PackId& pack);

 private:
  using Sizes = std::map<std::string, uint64_t>;

  void dropListed(const std::string& folder, Sizes& sought);

  Store& store_;
  Sealer& sealer_;
  TableReader needed_;
  TableReader gone_;
  PackTables places_;
  const bool knows_none_;
  const std::string own_run_;
};

}  // namespace sheaf
