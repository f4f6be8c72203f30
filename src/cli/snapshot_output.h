#pragma once

// How commands show a snapshot.

#include "cli/output.h"
#include "repository/snapshot.h"

namespace sheaf {

const char* verdictName(const SnapshotInfo& info);
const char* modeName(const SnapshotInfo& info);
// A line of type "snapshot".
Json snapshotJson(const SnapshotInfo& info);
std::string snapshotHeading();
// A row under that heading.
std::string snapshotRow(const SnapshotInfo& info);

}  // namespace sheaf
