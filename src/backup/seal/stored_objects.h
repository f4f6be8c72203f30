#pragma once

// Whether the store still has what a run refers to. A run can take weeks, and its store may have lost objects, or been
// put back from an older disk, since they were acknowledged.

#include "backup/run/planner.h"
#include "backup/seal/needed_objects.h"
#include "engine/task_kinds.h"
#include "repository/contents.h"

namespace sheaf {

// Calls visit(key, content, unfinished) for the rows in `range` until it returns false.
using ContentVisitor = std::function<bool(ByteView, const ContentRef&, bool)>;
void forEachContent(TableReader& objects, const KeyRange& range, const ContentVisitor& visit);

// Gathers the packs that one task's rows refer to, for planPackCheck().
class PackUses {
 public:
  void add(const ContentRef& content);
  void write(Step& step) const;

 private:
  std::map<PackId, ContentRef> last_;
};

// Looks for the objects that the last snapshot needed, and once for each other pack that a row of this run refers to.
void planPackCheck(Planner& run);
// If one of those has gone: finds the catalog's packs that may have lain in it, and then looks for each.
bool mustFindOlderPacks(Planner& run);
void planListingOlderPacks(Planner& run);
void planOlderPackCheck(Planner& run);
void endOlderPackCheck(Planner& run);
bool foundAllPacks(Planner& run);
// Adds every file with contents that are missing to kDamagedTable, which fails the seal. One that is there already
// could not be read again, and is listed as an error, without contents.
void planFindingLostFiles(Planner& run);
void endFindingLostFiles(Planner& run);

// Of those that the run has written itself.
bool hasLostSegment(Repository& repository, const Tables& tables, const std::string& run);
// Since the last checks of reports and packs. The lead asks the store itself.
bool hasNewDamageOrLoss(Planner& run);

class PackChecker {
 public:
  // With `gives_up`, the run will read no lost file again.
  PackChecker(BackupContext& context, const Stage& stage, const BackupState& state, CatalogView& catalog,
              bool gives_up);
  void addTasks(TaskKinds& kinds);

 private:
  std::vector<ContentRef> usesIn(const KeyRange& range);
  void check(const ContentRef& content, Step& step);
  void checkUses(const KeyRange& range, Step& step);
  void checkObjects(const KeyRange& range, Step& step);
  void listOlderPacks(const KeyRange& range, Step& step);
  void checkOlderPacks(const KeyRange& range, Step& step);
  void findLostFiles(const KeyRange& range, Step& step);

  CatalogView& catalog_;
  TableReader uses_;
  TableReader damaged_;
  ContentReader contents_;
  NeededObjects objects_;
  size_t width_;
  bool gives_up_;
  bool has_met_loss_;  // then the table of needed objects has given up what rows may still refer to
};

}  // namespace sheaf
