#pragma once

// Removing rows that have become useless. A stage names the objects in kOrphanTable, and a later one,
// with no walk under way, deals with each.

#include <set>

#include "backup/keep/names.h"
#include "backup/run/orphans.h"
#include "backup/run/planner.h"
#include "backup/run/summaries.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

constexpr std::string_view kSalvagedCounter = "audit_salvaged";

void planTidy(Planner& run);
// Where one stage lists a name twice and finds two objects, one row wins and both backlinks stay. These
// tasks erase the loser's, also where the whole directory has been dropped since.
void planMending(Planner& run);
// If names and backlinks still disagree, each such name becomes an error.
void planSalvagingNames(Planner& run);

class Tidier {
 public:
  Tidier(Walk& walk, const Stage& stage);

  void addTasks(TaskKinds& kinds);

 private:
  void tidy(const KeyRange& range, Step& step);
  void prefetch(std::span<const Bytes> keys);
  void tidyOne(ByteView key, Step& step);
  void drop(ByteView task, Step& step);
  void mendBacklinks(const KeyRange& range, Step& step);
  void dropRows(ObjectId id, const KeyRange& range, const std::vector<uint64_t>& keep_attempts, Step& step);
  bool mayPassOn(ObjectId directory);
  void countDropped(ObjectId id, Step& step);
  void dropIfDetached(ObjectId id, Step& step);
  bool isReached(ObjectId directory);
  void takeName(ObjectId id, const Place& place, Step& step);
  void dropEntries(const KeyRange& range, bool may_pass_on, Step& step);
  void dropFormerEntries(ObjectId id, Step& step);
  void salvage(ObjectId id, Step& step);
  void salvageNames(const KeyRange& range, Step& step);
  void trimNames(ObjectId id, Step& step);

  Walk& walk_;
  const BackupState& state_;
  CatalogView& catalog_;
  size_t width_;
  NameJudge judge_;
  const bool leaves_pending_;
  TableReader orphans_;
  TableReader changed_;
  Summaries summaries_;
  Partitioning tidying_;
  std::set<ObjectId> reached_;
};

}  // namespace sheaf
