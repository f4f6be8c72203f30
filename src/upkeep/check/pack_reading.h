#pragma once

// Reads one pack as the restores of all its files would, and says what they would fail on.

#include "format/catalog.h"
#include "repository/pack_finder.h"
#include "repository/repository.h"
#include "upkeep/pack_uses.h"

namespace sheaf::check {

// What is wrong with a block.
struct Loss {
  std::string message;
  // What it still holds. The rest may have been pruned since, with the snapshots that used it.
  std::vector<Extent> held;
  std::vector<Chunk> altered;  // of that, what does not match its digest
  bool unserved = false;       // see store/unserved.h

  bool takes(const Chunk& piece) const;
};

struct PackLosses {
  std::map<uint32_t, Loss> used;  // by block
  std::vector<std::string> unused;
  uint64_t bytes_read = 0;
  Store::Entry object;  // that was read, if any
};

// The files and chunks of a pack, by block. One without a digest matches anything.
using PackDigests = std::map<uint32_t, std::vector<Chunk>>;

// A block is lost only if no copy has it, since a reader tries them all.
PackLosses findLosses(Repository& repository, PackFinder& finder, const PackUse& use, PackDigests digests);
// Of that copy alone.
PackLosses findLosses(Repository& repository, const PackCopy& copy, const PackUse& use, PackDigests digests);

// Whether all that a copy in memory holds of those matches them.
bool matchesDigests(Sealer& sealer, const PackId& pack, ByteView copy, PackDigests digests);

}  // namespace sheaf::check
