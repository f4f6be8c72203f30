#pragma once

#include "backup/state.h"
#include "engine/program.h"
#include "repository/repository.h"
#include "source/source.h"

namespace sheaf {

// What all parts of a backup share in one process. It outlives them.
class BackupContext {
 public:
  BackupContext(Repository& repository, Source& source, Services& services, BackupParameters parameters)
      : repository(repository), source(source), services(services), parameters(std::move(parameters)) {}

  // The manifest that the run builds on, loaded once. It is empty in a full run.
  const Snapshot& base(const BackupState& state);

  Repository& repository;
  Source& source;
  Services& services;
  const BackupParameters parameters;

 private:
  std::map<std::string, Snapshot> manifests_;
};

// The stage's table, or an empty one.
inline Table tableOf(const Tables& tables, TableId id) {
  const auto found = tables.find(id);
  return found == tables.end() ? Table{} : found->second;
}

inline bool hasRows(const Tables& tables, TableId id) {
  const auto found = tables.find(id);
  return found != tables.end() && !found->second.empty();
}

}  // namespace sheaf
