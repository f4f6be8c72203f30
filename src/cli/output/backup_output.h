#pragma once

// What `sheaf backup` prints at its end. Both return the exit code.

#include "backup/result.h"
#include "backup/run/parameters.h"
#include "cli/session.h"
#include "runner/runner.h"
#include "source/source.h"

namespace sheaf {

// Walks the source, and prints what each rule would leave out.
Exit printDryRun(const Session& session, Source& source, const BackupParameters& parameters);
Exit printBackupSummary(const Session& session, const RunReport& report, const std::string& source,
                        const BackupResult& result, Trust trust);

}  // namespace sheaf
