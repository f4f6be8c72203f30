#pragma once

// Opening a backup's run.

#include "backup/program.h"
#include "runner/list_origin.h"
#include "runner/own_directories.h"
#include "runner/runner.h"

namespace sheaf {

inline std::string backupRunName(const std::string& source) { return "backup-" + source; }

// Opens the source's run, or takes it up. `parameters` holds what the user chose, and the source's identity.
OpenedRun openBackupRun(Caller& caller, Runner& runner, Source& source, BackupParameters parameters,
                        const ListOrigin& changes);

// Of a run that has not finished, as far as it can be told.
BackupState stateOf(Caller& caller, Runner& runner, const Run& run, const BackupParameters& parameters);

}  // namespace sheaf
