#pragma once

#include "model/attributes.h"

namespace sheaf {

// The owner, mode and ACL of each directory above a source's root, the nearest first. They decide who could reach the
// source. It ends with one that is open to all, so it is never empty. One that cannot be examined counts as closed.
std::vector<Attributes> parentsOf(const std::string& location);

}  // namespace sheaf
