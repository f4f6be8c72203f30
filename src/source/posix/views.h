#pragma once

// What can be proved of a view, or of a source that is a snapshot by itself. Calls block, and throw Refusal.

#include "source/identity/identity.h"
#include "source/posix/ceph_snapshot.h"
#include "source/versions/versions.h"

namespace sheaf::posix {

// Where a snapshot's original had a subvolume, btrfs shows an empty directory. All have this number.
constexpr uint64_t kBtrfsStubInode = 2;

// Each subvolume has a device of its own.
bool isOnOneDevice(const Status& one, const Status& other);

struct ViewFacts {
  bool frozen = false;  // it shows one instant, and cannot change
  Making making;
  std::optional<SnapshotNames> names;  // if it is a snapshot of btrfs or CephFS
  std::unique_ptr<const CephSnapshot> ceph;
  Bytes uuid;  // on btrfs
};

// Nothing for a live tree. Refuses with ENOENT if the view's path now shows another snapshot than it did.
std::optional<ViewFacts> probeView(const Volume& volume, const Node& root, const View& view);

// Whether nothing in a btrfs snapshot has a later ctime. It looks at every entry.
bool isUntouchedSince(const Node& root, Time time);

// Fills in what `view` shows now, and what the live `source` has that it may lack.
void describeView(View& view, const std::string& source);

}  // namespace sheaf::posix
