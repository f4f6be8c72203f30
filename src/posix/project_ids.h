#pragma once

// Project ids, by the calls that Linux has for all filesystems. Calls block, and throw Refusal.

#include "posix/node.h"
#include "posix/traits.h"

namespace sheaf::posix {

// Sets Attributes::project, and on a local disk kKeepsProject. `node` is open, or is a special file where
// reachesProjectOfSpecial().
void readProject(const Node& node, const Traits& traits, Attributes& attributes);
// Returns 0 or an errno.
int setProject(const Node& node, const Traits& traits, uint32_t project, bool passes_on);

// Whether its special files get the project that their directory passes on.
inline bool givesProjectToSpecial(const Traits& traits) { return traits.local && traits.projects; }
// Whether that can be read and changed, as on XFS from Linux 6.17.
bool reachesProjectOfSpecial(const Traits& traits);
// Zero for none.
uint32_t projectPassedOnBy(const Node& directory);
// By the directory that it is in now.
uint32_t projectPassedOnTo(const Node& special);

}  // namespace sheaf::posix
