#pragma once

// Asking a mount for its members. Calls block, and throw Refusal.

#include "model/pool.h"
#include "posix/volume.h"

namespace sheaf::posix {

// `root` is the highest directory of that mount which the source has.
Pool poolOf(const Volume& volume, const Node& root);

}  // namespace sheaf::posix
