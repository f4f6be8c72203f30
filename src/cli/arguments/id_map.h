#pragma once

#include <map>
#include <string>
#include <vector>

namespace sheaf {

// Each value is OLD:NEW, or names a file with such a pair on each line. `parse` is parseUser or parseGroup.
std::map<uint32_t, uint32_t> parseIdMap(const std::vector<std::string>& values, uint32_t (*parse)(const std::string&));

}  // namespace sheaf
