#pragma once

#include <string>

namespace sheaf {

// What tells the block device below a path from a clone of it, whose filesystem answers all calls alike. It has the
// form "KIND VALUE", and only two of one kind can be compared. Empty if the kernel tells nothing.
std::string diskIdentity(const std::string& path);

}  // namespace sheaf
