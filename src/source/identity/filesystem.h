#pragma once

// Names of a filesystem and of a directory in it that are the same wherever it is mounted. Snapshots store them.

#include "posix/volume.h"

namespace sheaf::posix {

// Of each subvolume.
constexpr uint64_t kBtrfsRootInode = 256;
constexpr uint64_t kCephRootInode = 1;

// It holds no device number.
// `node` is any object on it.
Bytes filesystemName(const Mount& mount, const Traits& traits, const Node& node);
inline Bytes filesystemName(const Volume& volume, const Node& node) {
  return filesystemName(volume.mount(), volume.traits(), node);
}
// The path from the top of the filesystem, or of what its server exports.
Bytes pathInFilesystem(const Volume& volume, const Node& directory);

// What tells this one from a Lustre or a simfs that was made anew under its name. Empty if the client does not tell.
Bytes birthOf(const Volume& volume, const Node& directory);

// Whether the two are one name. A UUID that an older kernel does not tell matches any.
bool isSameFilesystem(ByteView one, ByteView other, const Mount& mount);

}  // namespace sheaf::posix
