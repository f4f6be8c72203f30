#pragma once

// Each snapshot carries a table of the objects in which its packs were found, and of the pack tables that say so
// (kNeededTable). So the next night need not read the catalog to know that they are all there. Where prune has removed
// one, its successors take its place. Only if one has gone without a word does the night look for each of its packs.

#include "backup/run/planner.h"
#include "repository/contents.h"
#include "repository/pack_tables.h"

namespace sheaf {

// Those that have gone without a word.
constexpr std::string_view kGoneObjectsCounter = "objects_gone";

// Whether the last snapshot has no such table, so that each of its packs must be looked for.
bool baseListsNoObjects(BackupContext& context, const BackupState& state);
void carryNeededObjects(Planner& run);
void noteNeeded(Step& step, const PackHolder& holder);

class NeededObjects {
 public:
  NeededObjects(BackupContext& context, const Stage& stage, const BackupState& state);

  TableReader& table() { return needed_; }
  // Whether check() covers it. A run refers only to its own packs and to those of its base.
  bool vouchesFor(const PackId& pack) const { return covers_base_ && runOfPack(pack) != own_run_; }
  // Replaces the rows of those that prune has removed, and moves those of lost ones to kGoneTable.
  void check(const KeyRange& range, Step& step);

  // After that: whether an object is lost that a pack of this one's run may have needed.
  bool runMayHaveMoved(const PackId& pack);
  // False for a pack that is stored by itself, and has been found.
  bool mayHaveMoved(const PackId& pack);

 private:
  using Sizes = std::map<std::string, uint64_t>;

  bool dropListed(const std::string& folder, Sizes& sought);
  void dropListed(Sizes& sought, bool is_all);
  Sizes lacking(Sizes sought, bool is_all);
  bool addObjectsOfTable(const std::string& table, Sizes& objects);
  bool addSuccessors(const std::string& key, Sizes& successors);

  Store& store_;
  Sealer& sealer_;
  TableReader needed_;
  TableReader gone_;
  PackTables places_;
  const bool knows_none_;
  const bool covers_base_;
  const std::string own_run_;
};

}  // namespace sheaf
