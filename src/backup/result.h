#pragma once

// What other folders may know of a backup run. `state` is that of one of its stages, or the result of a closed run.

#include "base/fiber.h"
#include "format/projects.h"
#include "format/snapshot.h"

namespace sheaf {

struct BackupResult {
  SnapshotInfo snapshot;  // once the run has ended
  std::optional<SnapshotInfo> base;
  BackupMode mode = BackupMode::kFull;
  std::string rescan_reason;          // why it walks, or walks again
  Trust trust;                        // of its source
  std::vector<std::string> caveats;   // likewise
  std::optional<Time> oldest_review;  // as in the snapshot's RunFacts
  bool rescan_is_late = false;        // likewise
  bool log_lacks_opens = false;       // so the rolling rescan must check all of the tree
  bool log_is_behind = false;         // it was too long to be read to its end
  bool logged = false;                // a change log covers it
  bool restarted = false;             // its walk, as after a gap in the log
  bool sealing = false;
  bool awaits_sweep = false;   // with its catalog sealed
  uint64_t findings_left = 0;  // by the rolling rescan, for the next run to save
  ProjectCounts projects;      // once the run has ended
};

BackupResult backupResultOf(ByteView state);
// The result of a run that has published that snapshot. `result` is empty if the ledger has lost it, and only then are
// `facts` and `projects` used.
Bytes withStoredSnapshot(ByteView result, const SnapshotInfo& stored, const RunFacts& facts,
                         const ProjectCounts& projects);

// Whether a run that has ended a rescan of several nights should be followed at once by another, for the changes since
// it began. Not if the tree seems to be still, and that run would be cut short. One that has lost its log, or put off a
// rescan, is followed by a rescan. One whose log is behind is followed by more of that.
bool isWorthAnotherLook(ByteView result, Duration left);

}  // namespace sheaf
