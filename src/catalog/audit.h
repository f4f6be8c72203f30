#pragma once

// Checks a catalog by its rows alone, in tasks, and counts what it holds. Each directory has one name
// and no gap in its listing; each file has whole contents or a note; no file with one link has two
// names; every name has its object and its directory; and the root reaches every directory.

#include "catalog/object_rows.h"
#include "catalog/reach.h"
#include "catalog/view.h"
#include "engine/partition.h"

namespace sheaf {

// An object on one side of a change. It has no record where it does not exist.
struct AuditedObject {
  ObjectId id;
  const std::optional<ObjectRecord>& record;
  std::span<const ObjectId> parents;  // of each of its names, in the order of its backlinks
};

struct AuditHooks {
  std::function<void(const Defect&)> defect;
  // Optional: for the contents of each file that is audited.
  ContentHook content;
  // Optional: for a file with more names than it had links when it was last seen. Only a change log can tell whether
  // it has been linked since, or has moved.
  std::function<void(ObjectId)> doubtful;
  // Optional: for a file with chunks that its record does not refer to. A walk that takes a file for new cannot know.
  std::function<void(ObjectId)> unused_chunks;
  // Optional: for each object that is audited, as the base has it and as it is now.
  std::function<void(const AuditedObject&, const AuditedObject&)> changed;
  // Without a base: whether each name lies in a directory is left to planReach(), which cannot tell which does not.
  bool defers_directories = false;
};

// What the tasks of an audit add up to, modulo 2^64. With a base, the difference from it.
struct AuditTotals {
  uint64_t files = 0;
  uint64_t directories = 0;  // without the root
  ByteSum bytes;
  uint64_t roots = 0;
  // Names and backlinks are sorted differently, so they are compared by the sums of their hashes.
  bool names_match = false;
  // It means something only if nothing else is wrong, and once planReach() is over.
  bool all_reached = false;
  // Likewise. Without AuditHooks::defers_directories it is true, and the hook for defects is told instead.
  bool all_in_directories = false;
};

// `before` is the counters as they were when the audit's stage began.
AuditTotals auditTotals(const Counters& counters, const Counters& before = {});

// Of the base (catalog/base_rows.h).
struct CopiedRows {
  Table names;
  Table objects;
};

class Auditor {
 public:
  // With a `base` that passed, only what has changed since is looked at. It may be an empty Snapshot.
  // `weight` is that of each task.
  Auditor(SegmentCache& cache, const Tables& tables, ObjectId root, const Snapshot& base = {}, uint32_t weight = 1,
          const CopiedRows& copied = {});

  // Their kinds are AuditTask::kNames and kObjects. The stages of planReach() must follow.
  std::vector<Task> tasks();
  static bool runs(const Task& task);
  // Writes only to kParentsTable.
  void run(const Task& task, Step& step, const AuditHooks& hooks);
  // For a caller that cuts the tables itself, in place of tasks() and run(). It must keep each object's rows together,
  // and the range small enough to hold.
  void runOn(TableId table, const KeyRange& range, Step& step, const AuditHooks& hooks);

 private:
  // `rows` is of the changed table, with deletions.
  void auditNames(const KeyRange& range, Cursor rows, Step& step, const AuditHooks& hooks);
  void auditObjects(const KeyRange& range, Cursor rows, Step& step, const AuditHooks& hooks);

  std::optional<ObjectId> newParent(ObjectId directory);

  SegmentCache& cache_;
  CatalogView catalog_;
  CatalogView base_;
  TableReader notes_;
  TableReader copied_names_;
  TableReader copied_objects_;
  uint64_t base_stamp_;
  Table new_names_;
  Table new_objects_;
  TableReader changed_names_;
  TableReader changed_objects_;
  Partitioning name_tasks_;
  Partitioning object_tasks_;
  // A new cycle holds a directory that has moved, or else only new ones.
  CycleFinder from_moved_{[this](ObjectId id) { return onlyParent(catalog_.objects, id); }};
  CycleFinder among_new_{[this](ObjectId id) { return newParent(id); }};
};

}  // namespace sheaf
