#pragma once

// Check's audit: what catalog/audit.h asks of a catalog, of all snapshots of a source in one pass. It trusts no earlier
// audit and no list of changes. The snapshots in which an object has the same rows are judged together.
//
// What must be true of other keys is written to kParentsTable as claims, each of a set of snapshots. The stages of
// planReach() follow, and join those.

#include "catalog/object_rows.h"
#include "catalog/reach.h"
#include "upkeep/check/state.h"
#include "upkeep/versions.h"

namespace sheaf::check {

// Modulo 2^64.
struct Totals {
  uint64_t files = 0;
  uint64_t directories = 0;
  uint64_t roots = 0;
  uint64_t unmatched_names = 0;  // a sum of hashes
  uint64_t cut_off = 0;

  Totals& operator+=(const Totals& more);
};

// What one task finds, for kProblems and kTotals.
class AuditReport {
 public:
  // With a `state`, what is wrong with `~lost` is told of its snapshot.
  explicit AuditReport(Step& step, const State* state = nullptr) : step_(step), state_(state) {}

  void defect(ObjectId id, std::string_view what, const SnapshotSet& snapshots);
  Totals& totals(const SnapshotSet& snapshots) { return totals_[snapshots.words()]; }
  void finish();

 private:
  Step& step_;
  const State* state_;
  std::map<size_t, size_t> defects_;
  std::map<std::vector<uint64_t>, Totals> totals_;
};

// Takes the rows of one task of scanVersionRows() over the objects, which must keep each id's rows together.
class ObjectsAudit {
 public:
  ObjectsAudit(const State& state, Step& step);

  void add(const Row& row, const SnapshotSet& snapshots);
  void finish();

 private:
  struct Version {
    SnapshotSet snapshots;
    ObjectRows rows;
  };

  void divideBy(const SnapshotSet& snapshots);
  void endObject();

  Step& step_;
  AuditReport report_;
  std::map<ObjectId, SnapshotSet> roots_;
  std::vector<Version> versions_;  // of the present id
  SnapshotSet others_;
};

// These run tasks whose state is a VersionRange.
void auditNames(SegmentCache& cache, const Task& task, Step& step);
void auditNotes(SegmentCache& cache, const Task& task, Step& step);

// Runs the tasks of planReach().
class Claims {
 public:
  Claims(SegmentCache& cache, const Tables& tables, const State* state = nullptr);
  void run(const Task& task, Step& step);

 private:
  void follow(ObjectId from, const SnapshotSet& snapshots, AuditReport& report);

  const State* state_;
  TableReader claims_;
  std::map<ObjectId, SnapshotSet> reached_;  // some directories from which the way up is known to end
};

// By place.
std::map<uint32_t, Totals> readTotals(SegmentCache& cache, const Tables& tables);
// What is wrong with the snapshot as a whole, if anything.
std::string judgeTotals(const Totals& totals, const SnapshotInfo& info);
// Likewise, of a tree whose counts are not recorded.
std::string judgeShape(const Totals& totals);

}  // namespace sheaf::check
