#pragma once

#include "source/posix/tree.h"

namespace sheaf::posix {

// Source::lookBeneath(). It blocks, and throws Refusal.
Beneath lookBeneath(const Tree& tree, const Bytes& path, Duration patience);

}  // namespace sheaf::posix
