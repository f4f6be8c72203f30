#pragma once

// How each source stands, for the morning's look at the status.

#include <map>

#include "repository/repository.h"

namespace sheaf {

// The sources that should have snapshots, by name. Each has its location too, if a source of any name there will do.
using ExpectedSources = std::map<std::string, std::string>;

// The names of those that have none, given the newest snapshot of each source.
std::vector<std::string> unsavedSources(const ExpectedSources& expected, const std::vector<SnapshotInfo>& newest);

// Whether the source of that snapshot can be late: if it is expected, or none is.
bool isScheduled(const ExpectedSources& expected, const SnapshotInfo& newest);

struct FailedBackup {
  Time time;
  std::string message;
};

struct SourceStanding {
  std::string name;
  std::optional<SnapshotInfo> newest;
  std::optional<FailedBackup> failure;  // the last since that was published
};

// A backup that fails may have opened no run, so it leaves word in the ledger. The next snapshot makes that void.
// A source that has no snapshot may be a typing error, and is noted only if it `is_expected`.
void noteFailedBackup(Repository& repository, const std::string& source, bool is_expected, const std::string& message);
// It may name a path. The failure still counts.
void eraseMessageOfFailure(Repository& repository, const std::string& source);

// Of each source that has a snapshot or is `expected`, by name.
std::vector<SourceStanding> sourceStandings(Repository& repository, const ExpectedSources& expected);

}  // namespace sheaf
