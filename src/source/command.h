#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace sheaf {

// Runs a command that the site supplies, with /bin/sh, and returns its standard output. `variables` are added to its
// environment, as NAME=value; the repository's password and keys are taken out. Throws an Error that calls it `what`,
// unless it exits with 0.
Bytes runSiteCommand(std::string_view what, const std::string& command, const std::vector<std::string>& variables);

}  // namespace sheaf
