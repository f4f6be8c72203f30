#pragma once

#include "support/memory_source.h"

namespace sheaf {

// The memory filesystem as a mount shows it: no log, and listings with inode numbers in place of ids. Unless ids can be
// opened, a handle holds a path, and fails once anything on that path has been renamed.
std::unique_ptr<Source> makeMountedSource(MemoryFilesystem& filesystem, Trust::Ids ids);

}  // namespace sheaf
