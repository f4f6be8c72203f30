#pragma once

// What an incomplete snapshot still owes, for the status, the report and the metrics.

#include "repository/repository.h"

namespace sheaf {

struct PendingShare {
  std::string name;       // a directory's path, or a user's id
  uint64_t entries = 0;   // an unlisted directory counts as one, whatever it holds
  uint64_t unlisted = 0;  // directories
  uint64_t bytes = 0;     // of the files whose sizes are known
  Time since;             // when the night began that left the oldest of it
};

struct PendingWork {
  // The largest few of each, the largest first.
  std::vector<PendingShare> top_directories;
  std::vector<PendingShare> owners;
  // The deepest directory that holds most of it; empty if none does.
  Bytes main_directory;
  // At the pace of the snapshot's own night. A least number, since what is unlisted is of unknown size.
  std::optional<uint64_t> nights_left;
  bool sampled = false;  // the shares are estimates
};

// Its cost is bounded, however much is pending.
PendingWork describePendingWork(Repository& repository, const SnapshotInfo& info);

}  // namespace sheaf
