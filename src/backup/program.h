#pragma once

#include "backup/context.h"

namespace sheaf {

// A backup, which starts from an empty Stage. The last stage's state is a BackupState, whose `result`
// is the snapshot. `repository` and `source` must outlive it.
std::unique_ptr<Program> makeBackup(Repository& repository, Source& source, BackupParameters parameters,
                                    Services& services);
// The same, over the source that the parameters name, which it opens on first use.
std::unique_ptr<Program> openBackup(Repository& repository, ByteView parameters, Services& services);

// Refuses a source that is not the one of its last snapshot, unless the parameters accept that.
void requireSameSource(const BackupParameters& parameters, const SnapshotInfo& last, const BackupResume& resume);

}  // namespace sheaf
