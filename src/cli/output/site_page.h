#pragma once

#include "cli/morning_check.h"

namespace sheaf {

// The morning check of the repository at `location` as an HTML page, with each source's last nights.
std::string sitePage(const MorningCheck& check, const std::string& location);

}  // namespace sheaf
