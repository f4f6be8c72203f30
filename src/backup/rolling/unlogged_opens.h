#pragma once

// Lustre logs no write, and tells no client which files are open. So a handle whose open has no record can change any
// file unseen, for as long as it lasts. Two things end that doubt. The site's command can list the open files before
// each run (journal/open-files-command.md). Or opens are logged, and each server has had a new start, at which its
// clients open their files again (journal/bugs/changing-trees/open-files-that-stayed-stale.md).
//
// It also leaves a new time or access ACL out if the object has had a record since any user's last clear. So a run
// clears before it looks at anything. Up to 2.14 that does nothing while another user is at index 0, and then every
// file is in doubt too (journal/bugs/filesystems/an-acl-that-lustre-did-not-log.md).

#include "backup/run/planner.h"

namespace sheaf {

// When the run is opened, after the logs.
KnownOpens judgeOpens(Planner& run);
// For the new snapshot.
KnownOpens opensAfter(const BackupState& state);

}  // namespace sheaf
