#pragma once

// Names of a filesystem and of a directory in it that are the same wherever it is mounted. Snapshots store them.

#include "posix/volume.h"

namespace sheaf::posix {

// It holds no device number.
Bytes filesystemName(const Volume& volume, const Node& directory);
// The path from the top of the filesystem, or of what its server exports.
Bytes pathInFilesystem(const Volume& volume, const Node& directory);

// Whether the two are one name. A UUID that an older kernel does not tell matches any.
bool isSameFilesystem(ByteView one, ByteView other, const Mount& mount);

}  // namespace sheaf::posix
