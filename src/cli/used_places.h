#pragma once

// An empty mount point looks like a place for a new repository. So a machine remembers the directories in which a
// configuration's repositories have been, as far as it has a cache to write to. A mistyped address
// looks like a server that is away, so it also remembers the stores and ledgers that it has reached.

#include <string>

namespace sheaf {

void noteUsedPlace(const std::string& location);
bool isUsedPlace(const std::string& location);

}  // namespace sheaf
