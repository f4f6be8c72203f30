#pragma once

#include "browse/projects.h"
#include "support/oracle.h"

namespace sheaf {

// Follows a filesystem through many nights, and checks each project's row against the two grades of docs/projects.md.
// It knows nothing of how a row was earned.
class ProjectOracle {
 public:
  ProjectOracle(const MemoryFilesystem& filesystem, const std::vector<Bytes>& excludes);

  // After every change.
  void look();
  // The first broken promise, or an empty string.
  std::string check(const SnapshotRows& rows, const std::vector<Project>& projects);
  // Likewise for what `restore --project` gives: each file that a saved project has had a copy of, and that has not
  // left it since, is there for as long as the project or `~lost` has that copy. Call it for every snapshot.
  std::string checkRestores(const SnapshotRows& rows, const std::vector<Project>& projects, const LostParts& parts);
  // Whether nothing in that directory, or on the way to it, has changed since then.
  bool wasQuiet(ObjectId top, Time since) const;

 private:
  struct Name {
    ObjectId id;
    bool is_directory = false;
    Time since;  // the path has led through the same directories to the same object
  };
  // By path from the root.
  using Tree = std::map<Bytes, Name>;
  struct State {
    uint64_t version = 0;
    std::set<Place> places;
    std::map<Bytes, ObjectId> children;
    uint32_t gid = 0;
    Time written;
    Time touched;  // in any way
  };

  void collect(ObjectId directory, const Bytes& path, const Bytes& rules, Time since, Tree& tree) const;
  std::set<ObjectId> filesIn(ObjectId top) const;
  bool isCurrent(const SnapshotRows& rows, ObjectId file) const;
  std::string checkSaved(const SnapshotRows& rows, const std::vector<Project>& projects, const Project& project) const;
  std::string checkProved(const SnapshotRows& rows, const Project& project) const;
  std::string checkInstant(const SnapshotRows& rows, const Project& project, const Tree& tree,
                           const std::map<ObjectId, size_t>& stored) const;

  const MemoryFilesystem& filesystem_;
  ExcludeRules rules_;
  std::vector<std::pair<Time, Tree>> history_;
  std::map<ObjectId, State> states_;
  std::map<ObjectId, std::set<ObjectId>> had_;  // by project: the files that it was restored with, and that have stayed
  std::set<ObjectId> busy_;                     // listed as that, and pending in each snapshot since
};

// Whether the snapshot's sums, and those of its projects, are what a recount gives. Empty if they are.
std::string checkSums(Repository& repository, const SnapshotInfo& info, const SnapshotRows& rows);

}  // namespace sheaf
