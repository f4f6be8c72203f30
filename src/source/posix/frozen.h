#pragma once

#include "posix/volume.h"
#include "source/source.h"

namespace sheaf::posix {

// A source that cannot change.
struct Frozen {
  Bytes id;      // tells it from other snapshots of the same tree, where the filesystem does
  Bytes origin;  // tells that tree from others on the filesystem, likewise
  Time made;
};

// A read-only snapshot of a btrfs subvolume is, and so is a view that refuses to be written.
std::optional<Frozen> probeFrozen(const Volume& volume, const Node& root, const SourceOptions& options);

}  // namespace sheaf::posix
