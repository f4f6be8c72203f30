#pragma once

// Forgetting takes snapshots off the list. Their space comes back with the next prune.

#include "repository/repository.h"
#include "upkeep/retention.h"

namespace sheaf {

struct ForgetOptions {
  // Either a policy, or the snapshots by name.
  Policy policy;
  std::vector<std::string> names;
  std::string source;  // empty for all
  bool dry_run = false;
  // Accepts that a source now has far fewer files, for this and later calls.
  bool force = false;
};

struct ForgetReport {
  struct Decision {
    SnapshotInfo info;
    std::vector<std::string> reasons;  // for keeping it; none if it is forgotten
  };

  std::vector<Decision> decisions;
  // Each refusal kept all snapshots of one source, and each damaged entry its own.
  std::vector<std::string> problems;
};

// The newest snapshot of a source, which backups build on, and its newest complete one are never
// forgotten: naming one throws before anything has changed.
ForgetReport forget(Repository& repository, const ForgetOptions& options);

}  // namespace sheaf
