#pragma once

#include "posix/node.h"

namespace sheaf::posix {

// Where a restore can set no xattr, its record above a directory with its mode is all that shows one to be unfinished.
// This adds the mark that it would have had (model/unfinished.h). It blocks.
void markIfBeingRestored(const Node& directory, Attributes& attributes);

}  // namespace sheaf::posix
