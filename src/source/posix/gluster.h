#pragma once

#include "posix/mounts.h"

namespace sheaf::posix {

// The lines in which a client of GlusterFS describes one of its translators, such as "dht". It asks no server.
// Empty if it has no such translator, or the mount does not show the volume's top. It blocks.
Bytes glusterState(const Mount& mount, ByteView translator);
// All its translators with their options, likewise.
Bytes glusterVolfile(const Mount& mount);

}  // namespace sheaf::posix
