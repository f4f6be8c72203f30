#pragma once

#include <string>
#include <vector>

#include "restore/id_map.h"

namespace sheaf {

// Each value is OLD:NEW, or names a file with such a pair on each line. `parse` is parseUser or parseGroup.
IdMap parseIdMap(const std::vector<std::string>& values, uint32_t (*parse)(const std::string&));

}  // namespace sheaf
