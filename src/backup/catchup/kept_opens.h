#pragma once

// A walk clears the logs long before a snapshot holds its count of open files, and may be given up. Where no server
// can tell those files again, the opens and closes are first stored apart from the run, until a snapshot has counted
// them.

#include "backup/catchup/logs.h"

namespace sheaf {

// `changes` are those of the stretch. Any number of callers may keep stretches that overlap.
void keepOpens(BackupContext& context, const Stretch& stretch, std::vector<Change> changes);
// Those that lie within `whole`, as copies that do not overlap. The last comes first.
std::vector<Stretch> keptOpensIn(BackupContext& context, const Stretch& whole);
void removeKeptOpens(BackupContext& context, const LogsResume& counted);

}  // namespace sheaf
