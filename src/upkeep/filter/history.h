#pragma once

// The trees of many snapshots, read as one.

#include "repository/repository.h"
#include "upkeep/filter/state.h"

namespace sheaf::filter {

template <typename T>
using Versions = std::vector<std::pair<T, SnapshotSet>>;

struct ObjectVersions {
  // Moves the cursor past them, and shows `visit` each row.
  ObjectVersions(VersionCursor& objects, ObjectId id, const std::function<void(const Row&)>& visit = {});
  SnapshotSet asDirectory() const;

  Versions<ObjectRecord> records;
  Versions<Bytes> backlinks;  // their keys, in order
};

// For all fibers of a thread.
class History {
 public:
  History(Repository& repository, SegmentCache& cache, const std::vector<Subject>& snapshots);

  VersionReader& names() { return *names_; }
  VersionReader& objects() { return *objects_; }
  // Visits the directory and those above it, each with the snapshots in which the way up has come there. `visit`
  // returns those in which it goes on.
  void climb(ObjectId directory, const SnapshotSet& snapshots,
             const std::function<SnapshotSet(ObjectId, const SnapshotSet&)>& visit);
  // Those in which it is the top of a project, or the root, and has a row.
  SnapshotSet asProject(ObjectId directory);

 private:
  Versions<ObjectId> parentsOf(ObjectId directory);

  std::optional<VersionReader> names_;
  std::optional<VersionReader> objects_;
  std::optional<VersionReader> project_rows_;
  Budget reading_projects_{1};
  std::optional<std::map<ObjectId, SnapshotSet>> projects_;
  std::map<ObjectId, Versions<ObjectId>> parents_;
};

}  // namespace sheaf::filter
