#pragma once

#include <string>

#include "base/bytes.h"
#include "runner/caller.h"

namespace sheaf {

// For a new password: the file's one line, without a byte-order mark, blank lines or a line end. Refuses a file of
// several lines, whose first is often no secret.
Bytes readPasswordFile(const std::string& path);
// For one that is in use, which is the first line if there are several.
Bytes readOldPasswordFile(const std::string& path);

Bytes promptPassword();
// Asks twice.
Bytes promptNewPassword();

// Whoever can write a store can put an unencrypted repository in its place, for which no password is asked. So each
// account remembers, in its cache, the locations at which it has found an encrypted one.
void rememberSecrecy(Caller& caller);
// Throws for an unencrypted one there.
void requireRememberedSecrecy(Caller& caller);

}  // namespace sheaf
