#pragma once

// Forgetting takes snapshots off the list. Their space comes back with the next prune.

#include "repository/repository.h"
#include "upkeep/forget/retention.h"

namespace sheaf {

struct ForgetOptions {
  // A policy, or the snapshots by name, or `all`.
  RetentionPolicy policy;
  std::vector<std::string> names;
  std::string source;  // empty for all
  bool dry_run = false;
  // Accepts that a source now has far fewer files, for this and later calls, and gives up what is overdue.
  bool force = false;
  bool all = false;  // removes `source`
};

struct ForgetReport {
  struct Decision {
    SnapshotInfo info;
    std::vector<std::string> reasons;  // for keeping it; none if it is forgotten
  };

  std::vector<Decision> decisions;
  std::vector<SnapshotInfo> accepted_falls;  // the newest of each source whose fall `force` has accepted
  // Each refusal kept all snapshots of one source, and each damaged entry its own.
  std::vector<std::string> problems;
  // One for each source with snapshots that have long stayed only for a blind place.
  std::vector<std::string> overdue;
  std::vector<std::string> warnings;  // that keep nothing
};

// A held snapshot is never forgotten. Nor is the newest of a source, which backups build on, except with `all`. Naming
// one of those, or the newest complete one, throws before anything has changed.
ForgetReport forget(Repository& repository, const ForgetOptions& options);

}  // namespace sheaf
