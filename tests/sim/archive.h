#pragma once

// What a site does with its snapshots besides the nights: the upgrade, a copy, drills and checks. Each call runs to its
// end under whatever faults there are, and throws if a promise is broken.

#include "restore/restore.h"
#include "sim/simulation.h"
#include "support/oracle.h"

namespace sheaf::sim {

class Archive {
 public:
  explicit Archive(Simulation& simulation) : world_(simulation.world), cluster_(simulation.cluster) {}

  // The repository starts as one that release 0.2.0 has left, with its own sources and an open run.
  void inherit();
  void upgrade();

  // The repository and its copy.
  void makeCold();
  // Lets the store recall what a dry run of that restore lists.
  void allowRecalls(const RestoreParameters& parameters, Target& target);
  // As the command of that restore does, until it is cancelled.
  void recall(const RestoreParameters& parameters);

  // From now on the snapshot must stay as it is, here and in the copy.
  void note(const SnapshotInfo& info);
  void requireTwins(const SnapshotInfo& info) const;
  const SnapshotRows& rowsOf(const SnapshotInfo& info) const { return rows_.at(info.id); }
  // Requires that of all that are listed. The inherited and the copied ones must be.
  void checkSnapshots();

  // Without faults, before whatever may forget them. Returns the snapshots.
  std::vector<SnapshotInfo> holdForCopy();
  void copy(const std::vector<SnapshotInfo>& due);
  // The snapshot must be held.
  void verify(const SnapshotInfo& info);
  // Of the repository and its copy.
  void check();

 private:
  void requireUnchanged(Repository& repository, const SnapshotInfo& info) const;

  World& world_;
  Cluster& cluster_;
  std::map<std::string, SnapshotRows> rows_;  // by id
  std::set<std::string> old_;
  std::set<std::string> copied_;
  std::vector<std::unique_ptr<Repository>> origins_;  // of the copy's processes
  Group jobs_;
};

}  // namespace sheaf::sim
