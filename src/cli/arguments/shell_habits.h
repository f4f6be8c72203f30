#pragma once

#include <string_view>

namespace sheaf {

// No shell expands `--repo=~/x`, a unit's environment or a configuration file. Throws Error(kUsage), which begins with
// `where`, for a path that counts on it. `option` is the name without dashes: any but those of free text may be a path.
void refuseUnexpandedPath(std::string_view option, std::string_view value, std::string_view where);

}  // namespace sheaf
