#pragma once

// What Lustre tells and takes only through an object's directory, by its name there. Any user may ask.
// Calls block, and throw Refusal.

#include "posix/node.h"

namespace sheaf::posix::lustre {

// Asked itself, a directory without a default layout shows the root's. False, too, if that cannot be told.
bool hasOwnDefault(const Node& directory);

// These are for a symlink or a special file, which cannot be opened.

// Zero if that cannot be told, as before Lustre 2.15.
uint32_t projectOfSpecial(const Node& special);
// Returns 0 or an errno. That is EXDEV in a directory that passes a project on, which would not link it again.
int setProjectOfSpecial(const Node& special, uint32_t project);

}  // namespace sheaf::posix::lustre
