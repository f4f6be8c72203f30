#pragma once

#include <vector>

#include "base/bytes.h"

namespace sheaf {

// Exclude patterns for those of `places` that show below the directory `source`, by whatever mount: a backup must
// leave out the directories that it writes to. They go by path, so they need no stable ids, and hold on every machine.
// Throws Error(kUsage) if the source lies inside one of them.
std::vector<Bytes> ownDirectoryPatterns(const std::string& source, std::initializer_list<std::string> places);
// Their paths from `root`, for a restore, which must not write there. One that holds `root` has an empty path.
std::vector<Bytes> ownDirectoriesIn(const std::string& root, const std::vector<std::string>& places);

}  // namespace sheaf
