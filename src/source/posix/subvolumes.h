#pragma once

// btrfs's subvolumes. Calls block. Unless it says so, none needs any rights but those to read the directory.

#include "posix/volume.h"

namespace sheaf::posix {

struct Subvolume {
  uint32_t number = 0;
  Bytes uuid;
  Bytes origin;  // the UUID of the one that it is a snapshot of, if it is
  bool read_only = false;
  uint64_t transaction = 0;  // of its last change
  Time made;
  Bytes path;  // only from subvolumesBelow()
};

// The one that an open directory lies in. Nothing on another filesystem.
std::optional<Subvolume> subvolumeOf(const Node& directory);
// All that lie below it, at any depth, and that this user can reach, in the order of their paths. `closed` gets the
// paths of those that it may not open.
std::vector<Subvolume> subvolumesBelow(const Node& directory, std::vector<Bytes>* closed = nullptr);

// For a file in a snapshot: whether the subvolume that it was taken of still has it, with the same ctime and bytes.
// Only root can ask, and a huge file is not compared. Nothing is read if the two share all their extents.
// If `read` has all of its bytes, they are not read again. Nothing if that cannot be told.
std::optional<bool> isAsInOrigin(const Volume& volume, const Node& file, const Status& status, ByteView read);

// Where the directory at `live` shows in the snapshot that `source` lies in, if that is one of its subvolume.
// Both are absolute paths.
std::optional<std::string> pathInSnapshot(const std::string& source, const std::string& live);

}  // namespace sheaf::posix
