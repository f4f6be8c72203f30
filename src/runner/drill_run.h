#pragma once

// One restore drill: its sample, and the live source that it compares with.

#include "runner/scratch_run.h"

namespace sheaf {

struct DrillRequest {
  SnapshotInfo snapshot;
  std::optional<uint64_t> sample;  // in millionths; by default a hundredth, but all of a small snapshot
  bool compare = true;
};

RunReport runDrill(Repository& repository, ScratchRun& scratch, const DrillRequest& request);

}  // namespace sheaf
