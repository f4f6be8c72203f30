#pragma once

// Which parts each mount gets. A part is strong only where the filesystem is known to honour it and a probe agrees.

#include "source/posix/gluster.h"
#include "source/posix/landmarks.h"
#include "source/posix/views.h"

namespace sheaf::posix {

// It does not change once made, so any thread may use it.
struct Parts {
  // For the source's own filesystem. `root`, its open root directory, must outlive this.
  Parts(const Node& root, const Mount& mount, const Traits& traits, const SourceOptions& options);
  // For a filesystem that is mounted below it. `node` is any object there, and `name` is the Volume's.
  Parts(const Node& node, const Mount& mount, uint64_t name, bool recall, uint32_t former_volume = Volume::kOwn);
  Parts(const Parts&) = delete;
  Parts& operator=(const Parts&) = delete;

  const Traits& traits() const { return volume.traits(); }
  const CephSnapshot* cephSnapshot() const { return view ? view->ceph.get() : nullptr; }

  // As Capture::misses_names and Capture::misses_young_writes.
  bool missesNames() const { return traits().times.miss_names || status_age >= traits().tick; }
  bool missesYoungWrites() const { return traits().times.by_clients && !traits().data_versions; }

  // Whether its server or its lower layer can lose a disk with no error, and then shows an empty top under the same id.
  bool canTurnBare() const;
  // Of a crossed mount: whether that has happened. It blocks.
  bool hasTurnedBare() const;

  Volume volume;
  bool recall;
  uint32_t former_volume = Volume::kOwn;  // its number in release 0.7.0, which named a mergerfs by its last branch
  Duration status_age = glusterStatusAge(volume.mount());  // as Capture's
  std::optional<ViewFacts> view;
  std::unique_ptr<Identity> identity;
  std::unique_ptr<Versions> versions;
  std::optional<Landmarks> landmarks;  // of a crossed mount that can turn bare: only its size
};

// The change log of the source's own filesystem, or null. Both arguments must outlive it.
std::unique_ptr<ChangeLog> openChanges(const Parts& parts, const Node& root);

// Fills in SourceInfo::identity_is_weak, and what goes with it.
void describeOrigin(const Parts& parts, const Node& root, SourceInfo& info);

// What a source with these parts can vouch for, on all of its mounts.
Trust trustOf(const Parts& parts, const ChangeLog* log, const SourceOptions& options);

}  // namespace sheaf::posix
