#pragma once

#include "support/memory_filesystem.h"

namespace sheaf {

// One process's view of the filesystem's root. `filesystem` must outlive it.
std::unique_ptr<Source> makeMemorySource(MemoryFilesystem& filesystem);

}  // namespace sheaf
