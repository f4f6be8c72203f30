#pragma once

// Rewriting a pack without the bytes that no snapshot uses.

#include "repository/pack_finder.h"
#include "repository/repository.h"
#include "upkeep/pack_uses.h"

namespace sheaf {

// About how many stored bytes of a copy are not in use. Throws Error(kDamaged) if it lacks a block.
uint64_t unusedBytes(const PackHeader& header, const PackUse& use);

// A copy that holds only what is in use. All of that is authenticated on the way: throws Error(kDamaged).
Bytes compactCopy(Sealer& sealer, const PackUse& use, const PackHeader& header, ByteView copy);

// The same, from whichever copy the repository has, or from several.
Bytes readCompacted(Repository& repository, PackFinder& finder, const PackUse& use);

}  // namespace sheaf
