#pragma once

#include "backup/run/context.h"

namespace sheaf {

// A backup, which starts from an empty Stage. The last stage's state is a BackupState, whose `result`
// is the snapshot. `repository` and `source` must outlive it. Only tests omit a rule.
std::unique_ptr<Program> makeBackup(Repository& repository, Source& source, BackupParameters parameters,
                                    Services& services, ChurnRule omitted = ChurnRule::kNone);
// The same, over the source that the parameters name, which it opens on first use.
std::unique_ptr<Program> openBackup(Repository& repository, ByteView parameters, Services& services);

// The source's newest. A full run passes over those whose manifests are lost, since what it cannot read tonight should
// keep the last copy that there is.
std::optional<SnapshotInfo> snapshotToBuildOn(Repository& repository, const BackupParameters& parameters);

// Refuses another filesystem than that of the source's last snapshot, unless the parameters accept it. Returns that
// snapshot's identity, which is empty if it is damaged and the run is a full one.
Bytes requireSameSource(Repository& repository, Source& source, const BackupParameters& parameters,
                        const SnapshotInfo& last, const std::function<Snapshot()>& load = {});

// SourceInfo::bearings, if that snapshot has them of this location.
Bytes bearingsIn(const Snapshot& last, const std::string& location);

}  // namespace sheaf
