#pragma once

#include "upkeep/pack_uses.h"

namespace sheaf::copy {

// A pack with what is `present` in the copy's `own`, and with the rest of what is `wanted` from the `fetched` one.
// Throws Error(kDamaged) if either lacks its part.
Bytes widenedPack(Sealer& sealer, const PackUse& present, ByteView own, const PackUse& wanted, ByteView fetched);

}  // namespace sheaf::copy
