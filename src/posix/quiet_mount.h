#pragma once

#include "posix/mounts.h"

namespace sheaf::posix {

// The directory in a private copy of its mount that keeps no access times, since O_NOATIME does not cover symlinks.
// None without root's rights.
Node quietCopy(const Node& directory, const Mount& mount);

}  // namespace sheaf::posix
