#pragma once

// Whether the root reaches every directory. The audit shows that each has one name, in a directory that
// exists, so only a cycle can cut one off. Directories that hang from one add to kCutOffCounter.

#include <set>

#include "catalog/view.h"

namespace sheaf {

// The kinds of task, and the tables, that a program leaves free if it audits a catalog.
enum class AuditTask : uint8_t { kNames, kObjects, kDropLeaves, kFollowParents, kEnd };
constexpr auto kFirstOwnTask = static_cast<uint8_t>(AuditTask::kEnd);
constexpr TableId kParentsTable = 29;
constexpr TableId kParentsInput = 30;

constexpr std::string_view kCutOffCounter = "audit_cut_off";
constexpr std::string_view kStrayEntriesCounter = "audit_stray_entries";

// Follows directories upwards, and remembers some of those from which the way is known to end.
class CycleFinder {
 public:
  // Nothing where the way ends.
  using ParentOf = std::function<std::optional<ObjectId>(ObjectId)>;

  explicit CycleFinder(ParentOf parent_of) : parent_of_(std::move(parent_of)) {}
  void follow(ObjectId from, Step& step);

 private:
  ParentOf parent_of_;
  std::set<ObjectId> sound_;
};

// By its backlink in that table. Nothing unless there is just one: the audit deals with the others.
std::optional<ObjectId> onlyParent(TableReader& objects, ObjectId directory);

// To follow the parents of every directory of a whole catalog would be to read it at random. So its audit writes
// each one's parent into a small table. A cycle holds only directories that are parents, so stages
// drop the leaves, in key order, until what is left fits into a cache.
void noteParent(Step& step, ObjectId directory, ObjectId parent);
// To look up the directory of every name would be to read the objects again. If it is noted here instead, the first of
// those stages adds to kStrayEntriesCounter unless it has a parent too.
void noteHasEntries(Step& step, ObjectId directory);

// For advance(), after the audit's stage and after each that this plans. False when it is over.
bool planReach(SegmentCache& cache, Stage& stage, uint64_t most_followed = 1'000'000);

Partitioning reachPartitioning(AuditTask kind);

// Runs the tasks of such a stage, whose kinds are AuditTask::kDropLeaves and kFollowParents.
class Reach {
 public:
  Reach(SegmentCache& cache, const Tables& tables);
  static bool runs(const Task& task);
  void run(const Task& task, Step& step);

 private:
  TableReader parents_;
  CycleFinder finder_;
};

}  // namespace sheaf
