#pragma once

// Forgetting takes snapshots off the list. Their space comes back with the next prune.

#include "repository/repository.h"
#include "upkeep/extract/extract.h"

namespace sheaf {

struct ForgetOptions {
  // A policy, or the snapshots by name, or `all`.
  RetentionPolicy policy;
  std::vector<std::string> names;
  std::string source;  // empty for all
  bool dry_run = false;
  // Answers each question of one source (plan.h).
  bool force = false;
  bool all = false;                                    // removes `source`
  std::optional<std::vector<RetentionClass>> classes;  // of `source`, if a configuration describes it
  // Makes extracts of those. Once it has returned false, the snapshots that owe one stay.
  std::function<bool(const ExtractParameters&)> extract;
  // The names of all heads, if the caller has read them. Then no other source's records are read.
  const std::set<std::string>* all_sources = nullptr;
};

struct ForgetReport {
  struct Decision {
    SnapshotInfo info;
    std::vector<std::string> reasons;  // for keeping it; none if it is forgotten
  };

  std::vector<Decision> decisions;
  std::vector<ExtractParameters> extracts;  // that a dry run would make first
  std::vector<std::string> consents;        // Question::consent of what `force` has answered
  // Each refusal kept all snapshots of one source, and each damaged entry its own.
  std::vector<std::string> problems;
  // Of snapshots that stay beyond the policy until somebody acts.
  std::vector<std::string> overdue;
  std::vector<std::string> warnings;  // that keep nothing
};

// A held snapshot is never forgotten. Nor is the newest of a source, which backups build on, except with `all`. Naming
// one of those, the newest complete one, or one that owes an extract, throws before anything has changed.
ForgetReport forget(Repository& repository, ForgetOptions options);

}  // namespace sheaf
