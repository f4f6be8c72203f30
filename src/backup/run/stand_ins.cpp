#include "backup/run/stand_ins.h"

#include <xxhash.h>

namespace sheaf {
namespace {

// As of a crossed mount, so it is never opened. The 88 bits that are left tell a billion objects apart.
constexpr uint64_t kMark = UINT64_MAX << 24;

}  // namespace

ObjectId standInFor(ByteView what, uint64_t night) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(what.data(), what.size(), night);
  return {hash.high64 | kMark, hash.low64};
}

bool isStandIn(ObjectId id) { return (id.high & kMark) == kMark; }

}  // namespace sheaf
