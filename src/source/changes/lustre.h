#pragma once

// Lustre's change logs, read from a client (journal/lustre-logs.md).
//
// A reader is the users that an administrator has registered: "cl1" for all metadata targets, or "cl1,cl4" with one
// for each. Reading shows no gap, so three rules find one:
//
// 1. The record before a position is never cleared. If it is gone, or is another, the log does not continue from there.
// 2. Indexes have no holes but those that are about to fill. A cut waits for those near the end, and a reading for
//    any. One that stays is a gap. A clear for no user shows where the end is, also if the last record is a hole.
// 3. A clear that lets go of nothing needed shows whether the user is still registered.

#include "source/changes/change_log.h"
#include "source/changes/lustre_devices.h"
#include "source/changes/lustre_names.h"

namespace sheaf::posix {

// Without `names`, places are taken as they are logged.
std::unique_ptr<ChangeLog> makeLustreLog(std::unique_ptr<LustreDevices> devices,
                                         std::unique_ptr<LustreNames> names = nullptr,
                                         uint64_t most_unread = LogTraits().most_unread);

}  // namespace sheaf::posix
