#pragma once

// What a Lustre client can tell from its caches, where the usual calls would each cost requests.
// Only root is told. Calls block, and throw Refusal.

#include "posix/node.h"

namespace sheaf::posix {

// Nothing from older clients.
std::optional<uint32_t> cachedLustreProject(const Node& node);

// True only if the directory has no xattr but the server's own two, and so no layout, ACL or striping either.
bool isBareLustreDirectory(const Node& directory);

}  // namespace sheaf::posix
