#pragma once

// What this process is allowed to see. The filesystem hides these things without an error.

#include "posix/mounts.h"

namespace sheaf::posix {

// Whether it is shown xattrs named trusted.*.
bool seesTrustedXattrs();
// Whether the owner or the group may be the kernel's stand-in for one that has no number here.
bool hidesOwner(const Status& status, const Mount& mount);
// Takes the entries for such users and groups out of the ACLs, since no restore could set them. True if there were any.
bool dropUnmappedEntries(std::vector<Xattr>& xattrs);
// Whether the directory is encrypted and its key is absent, so that it shows made-up names.
bool isLocked(const Node& directory, const Status& status);

}  // namespace sheaf::posix
