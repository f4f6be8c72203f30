#pragma once

// The one place that decides what a restore takes over from earlier attempts: for the command, its dry run and `join`.
//
// 1. An open run goes on as it began, unless the target is another one, or the run's work or snapshot is gone.
// 2. With no run, the record in the target names the snapshot. After `abort` it does not. With a run or without: after
//    a day without a hold, or if that snapshot is gone, nothing tells which one is meant, and the restore is not
//    complete.
// 3. Receipts skip their paths and name the snapshot, unless their series has ended, was given up, has a later one, or
//    has no path left in the target.
// 4. The restore began at the earliest time that any of these gives, even one that is not gone on with. A series that
//    has ended gives its time to a restore of the same snapshot. So does the cache until the verdict has been told.
// 5. An open restore that puts the same snapshot over some of the same places gives its time to those, however its
//    command was spelled.
// 6. If any of them began in another directory at the target's path, the one that is there now has come later.

#include "restore/history.h"

namespace sheaf {

struct AskedRestore {
  RestoreParameters parameters;  // with the snapshot that the command means today
  bool any_source = false;       // the command leaves open which is meant, so `latest` may have moved to another
  bool lacks_paths =
      false;  // as a backup of the half-restored target does. Then any trace of an attempt names the snapshot.
};

struct Resumed {
  // The first seven are for RestoreParameters.
  SnapshotInfo snapshot;
  restoring::RestoreRecord record;
  std::optional<Time> began;
  uint32_t first_wave = 0;
  bool beside_another = false;
  std::vector<SharedRestore> shared;
  std::vector<std::string> open_targets;

  bool takes_up_run = false;
  Counters handed_over;                    // the sum of the receipts before `first_wave`
  std::vector<OpenRestore> earlier_holds;  // of this very restore
  std::vector<std::string> notices;
  std::string doubt;    // why the snapshot may not be the one that is meant
  std::string refusal;  // if it is not empty, nothing else counts
};

Resumed decideResumption(const AskedRestore& asked, const RestoreHistory& history);

}  // namespace sheaf
