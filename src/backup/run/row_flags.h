#pragma once

// What tasks know of the row that they run in. They ask BackupState::during().

#include <cstdint>

namespace sheaf {

enum RowFlag : uint32_t {
  // The phases, which backup/stages.cpp gives to the rows. A row has at most one.
  kWritersPhase = 1U << 0U,  // counts the files that are open for writing
  kWalkPhase = 1U << 1U,
  kConfirmPhase = 1U << 2U,
  kCatchUpPhase = 1U << 3U,
  kListPhase = 1U << 4U,
  kRelistPhase = 1U << 5U,
  kSealPhase = 1U << 6U,
  kPublishPhase = 1U << 7U,

  // These stand in the rows.
  kTreeWalk = 1U << 8U,        // walks from the root, or from where the last night stopped
  kDamagedWalk = 1U << 9U,     // reads again what the store has lost
  kPostponedWork = 1U << 10U,  // takes up what a run with a deadline has set aside
  kNewRules = 1U << 11U,       // looks for what changed exclude rules match
  kCutReading = 1U << 12U,     // reads the logs up to the cuts, or ahead of them
  kHintedNames = 1U << 13U,    // looks up the names of a list of changes
  kFailedHints = 1U << 14U,    // follows the paths of a list that led to errors
  kKeepingLost = 1U << 15U,    // writes `~lost`
  kSweepBeside = 1U << 16U,    // the rolling rescan's background tasks
  kSweepEnd = 1U << 17U,       // waits for those or judges their findings, with the catalog sealed
};

}  // namespace sheaf
