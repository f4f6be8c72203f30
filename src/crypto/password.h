#pragma once

#include "crypto/sealer.h"

namespace sheaf {

// The cost of scrypt, which turns a password into a key. The default is the least that OWASP advises for 32 MiB.
struct PasswordCost {
  uint64_t n = 1 << 15;
  uint64_t r = 8;
  uint64_t p = 3;
};

// Throws Error(kDamaged) for a cost that is absurd, and kFailed if this machine cannot run scrypt.
MasterKey keyFromPassword(ByteView password, ByteView salt, const PasswordCost& cost);

}  // namespace sheaf
