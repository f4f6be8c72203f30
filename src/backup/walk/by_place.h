#pragma once

// Calls on an object of which only the id is at hand. An id can seem dead when it is not, since the kernel has one
// answer for every inode that it cannot load. So the place that the catalog has for it gets the last word.

#include "backup/walk/walk.h"

namespace sheaf {

// As the Source's own. `handle` may have no hint.
Outcome captureById(Walk& walk, const Handle& handle, FileType type, const CaptureRequest& request, Capture& capture);
Outcome openDirectoryById(Walk& walk, const Handle& handle, std::unique_ptr<Directory>& directory);

}  // namespace sheaf
