#pragma once

// All that earlier attempts at a restore have left: in its scratch, its target, the cache and the repository. What to
// make of it is decided in resumption.h.

#include "engine/run.h"
#include "restore/open_restores.h"
#include "restore/receipts.h"

namespace sheaf {

// What the scratch has of the same command, and of other restores.
struct EarlierRun {
  enum State : uint8_t { kNone, kOpen, kAborted };
  State state = kNone;
  // Of an open one, as far as this release can read them.
  std::optional<RestoreParameters> parameters;
  std::optional<Stage> stage;
  std::vector<OpenRestore> others;
};

EarlierRun findEarlierRun(Workspace& scratch, const std::string& name);

struct RestoreHistory {
  EarlierRun run;
  bool work_is_gone = false;                       // the open run lacks its snapshot, or its work in the target
  std::optional<restoring::RestoreRecord> record;  // in the target
  bool record_is_old = false;                      // by now only a hold could show that its restore is open
  bool was_in_doubt = false;                       // an earlier attempt could not tell which snapshot was meant
  bool has_lasting_root = true;                    // its id tells it from any other directory at its path
  std::optional<Time> noted_beginning;             // in the cache; the caller adds it
  bool noted_another_root = false;                 // likewise
  std::vector<OpenRestore> held;                   // all restores that have a hold
  std::vector<std::vector<Receipt>> series;        // the oldest first; none is empty
  bool holds_handed_over = false;                  // the target still has a path of the last series
  std::map<std::string, SnapshotInfo> snapshots;   // those that the rest names, unless they are forgotten
};

// `target` is null if it does not exist. Otherwise identifyTarget() has been called on `asked`.
RestoreHistory gatherHistory(Repository& repository, EarlierRun run, Target* target, const RestoreParameters& asked);
// For a restore with checkpoints that cannot write to the repository. Its record then never gets old.
void noteAsUnheld(Target& target, const RestoreParameters& parameters);
// Before a new hold makes the restore look as if it had been open all along.
void noteWhetherInDoubt(Target& target, const RestoreParameters& parameters, bool is_in_doubt);
bool isForgotten(Repository& repository, const SnapshotInfo& snapshot);

}  // namespace sheaf
