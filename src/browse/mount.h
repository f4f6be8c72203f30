#pragma once

#include "browse/access.h"
#include "browse/snapshot_index.h"
#include "repository/contents.h"

namespace sheaf {

struct MountOptions {
  std::string directory;
  // Lets all users in, and has the kernel hold each to the saved modes and ACLs (and see access.h).
  // Otherwise only the
  // mounting user gets in, and sees everything, as the repository's password allows.
  bool shared = false;
  std::string source;  // the only one to show, if any
  SnapshotIndex::TimeFormat format_time;
  DamageListener on_damage;
};

// Serves all snapshots, read-only, until the directory is unmounted or the process is told to end.
void serveSnapshots(Repository& repository, const MountOptions& options, SavedRuns& runs,
                    const std::function<void()>& mounted);

}  // namespace sheaf
