#pragma once

#include "simfs/judge/history.h"

namespace sheaf::simfs {

struct SampleOptions {
  uint64_t files = 1000;          // drawn from all
  uint64_t changed = UINT64_MAX;  // drawn from those that ever changed
  uint64_t seed = 1;
  std::vector<Id> ids;  // taken as well
};

// Draws files of a snapshot from ground truth, and calls `visit` with their paths below `root`. Returns
// how many it left out because they or their ancestors moved during the run.
uint64_t drawSample(const History& history, Id root, Window window, const SampleOptions& options,
                    const std::function<void(Id, const Bytes& path)>& visit);

}  // namespace sheaf::simfs
