#pragma once

#include "posix/volume.h"

namespace sheaf::posix {

// Whether a tiered system has left only a stub of this regular file, so that reading it would recall it from tape.
// Lustre says so in the layout instead.
bool isStub(const Volume& volume, const Node& file, const Status& status);
// On Storage Scale that takes IBM's library. Without it every file is read.
bool cannotTellStubs(const Volume& volume);

}  // namespace sheaf::posix
