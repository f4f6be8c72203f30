#pragma once

// How commands show a snapshot.

#include "cli/output/output.h"
#include "format/upkeep.h"

namespace sheaf {

// A line of type "snapshot".
Json snapshotJson(const SnapshotInfo& info);
std::string snapshotHeading();
// A row under that heading.
std::string snapshotRow(const SnapshotInfo& info);
Json alarmJson(const Hold& alarm);

}  // namespace sheaf
