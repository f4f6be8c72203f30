#pragma once

// scrypt (RFC 7914) with its p lanes side by side, and on vectors. OpenSSL's takes them in turn, a word at a time
// (journal/scrypt-side-by-side.md).

#include <optional>

#include "crypto/password.h"

namespace sheaf {

// `cost` must be valid. Nothing if OpenSSL gives no PBKDF2. Throws std::bad_alloc without memory for one lane.
std::optional<Bytes> scryptSideBySide(ByteView password, ByteView salt, const PasswordCost& cost, size_t key_bytes);

}  // namespace sheaf
