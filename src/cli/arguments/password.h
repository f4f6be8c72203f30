#pragma once

#include <string>

#include "base/bytes.h"

namespace sheaf {

// For a new password: the file's one line, without a byte-order mark, blank lines or a line end. Refuses a file of
// several lines, whose first is often no secret.
Bytes readPasswordFile(const std::string& path);
// For one that is in use, which is the first line if there are several.
Bytes readOldPasswordFile(const std::string& path);

Bytes promptPassword();
// Asks twice.
Bytes promptNewPassword();

// Whether SHEAF_NO_ENCRYPTION is on. Throws Error(kUsage) for a value that is neither on nor off.
bool environmentWaivesEncryption();

}  // namespace sheaf
