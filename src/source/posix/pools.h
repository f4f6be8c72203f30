#pragma once

// Asking a mount for its members. Calls block, and throw Refusal.

#include "model/pool.h"
#include "posix/volume.h"

namespace sheaf::posix {

// `root` is the highest directory of that mount which the source has. A disk that fails in `directory` is down.
Pool poolOf(const Volume& volume, const Node& root, const Node& directory);

}  // namespace sheaf::posix
