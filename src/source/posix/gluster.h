#pragma once

#include "posix/mounts.h"
#include "posix/traits.h"

namespace sheaf::posix {

inline bool isGluster(const Traits& traits) { return traits.type == "fuse.glusterfs"; }

// The lines in which a client of GlusterFS describes one of its translators, such as "dht". It asks no server.
// Empty if it has no such translator, or the mount does not show the volume's top. It blocks.
Bytes glusterState(const Mount& mount, ByteView translator);
// All its translators with their options, likewise.
Bytes glusterVolfile(const Mount& mount);

// Those that the client spreads files over, in their order, likewise. One with replicas is up while it has all its
// files.
struct GlusterSubvolume {
  Bytes name;
  bool is_up = false;
};
std::vector<GlusterSubvolume> glusterSubvolumes(const Mount& mount);

// For how long the client shows a status that another client has changed. Zero if the servers tell it of that.
Duration glusterStatusAge(const Mount& mount);

// Where the bricks have the object now, past the client's cache. Empty if they do not tell.
std::vector<Bytes> pathsOnBricks(const Node& node);

// Whether some subvolume is down, but not the one to which the name belongs, and that one lacks it. For a file that
// lies elsewhere it would keep a pointer, which gives an error while that place is down.
bool isRemovedBesideOutage(const Mount& mount, const Node& directory, const Bytes& name);

}  // namespace sheaf::posix
