#pragma once

// Opening a restore's run or taking it up, and driving it to its verdict.

#include "restore/preview.h"
#include "restore/recall.h"
#include "runner/restore_ending.h"

namespace sheaf {

// What a command asks for.
struct RestoreRequest {
  RestoreParameters parameters;  // what the user chose, and the restore's name
  bool any_source = false;       // see AskedRestore
  RunnerOptions runner;
  LimitOptions limits;
  RecallOptions recall;  // if the parameters have a window
  std::function<std::shared_ptr<SnapshotReader>(const SnapshotInfo&)> open_snapshot;
  // Finds the chosen paths in the snapshot of these parameters, and sets `selective` and what a single file changes.
  // Returns whether they are a small restore. Throws Error(kNotFound) if the snapshot lacks them.
  std::function<bool(SnapshotReader&, RestoreParameters&)> locate;
  // Goes through those paths, which start from the top.
  std::function<void(const std::function<void(ByteView)>&)> for_each_path;
};

struct RestoreDisplay {
  ShowRemarks remarks;
  std::function<void(uint64_t free_bytes, const SnapshotInfo&)> lack_of_room;  // before a new target is filled
};

// Nothing, after a warning, if it could not begin and the same command is to be repeated.
std::optional<RestoreOutcome> runRestore(Caller& caller, const RestoreRequest& request, const RestoreDisplay& display);

// A dry run. `begin` is first given the parameters that the command would go on with.
void planRestore(Caller& caller, const RestoreRequest& request,
                 const std::function<void(const RestoreParameters&)>& begin,
                 const std::function<void(const PlannedAction&)>& visit);

}  // namespace sheaf
