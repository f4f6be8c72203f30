#pragma once

// fanotify as the change log of one run on a local filesystem (journal/fanotify.md).
//
// The process that enrolls records on a thread of its own, and keeps the records in memory until they
// are cleared. Every process reads them from there, over a Unix socket named after the reader.

#include "posix/volume.h"
#include "source/changes/change_log.h"

namespace sheaf::posix {

// Null if this process may not watch the filesystem of `root`. Both arguments must outlive the log.
std::unique_ptr<ChangeLog> openFanotifyLog(const Node& root, const Volume& volume);

}  // namespace sheaf::posix
