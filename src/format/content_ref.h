#pragma once

// How a catalog refers to file contents.

#include <compare>

#include "base/bytes.h"

namespace sheaf {

// Files up to this size are read whole and stored with their neighbours; larger ones in chunks of it.
constexpr uint64_t kChunkBytes = 4 * kMiB;

struct PackId {
  uint64_t run = 0;
  uint64_t writer = 0;
  uint32_t number = 0;
  auto operator<=>(const PackId&) const = default;
};

// Some bytes inside a block. It stays good when prune moves them. Reading in this order is cheapest.
struct ContentRef {
  PackId pack;
  uint32_t block = 0;
  uint32_t offset = 0;
  uint32_t size = 0;  // 0 refers to nothing
  auto operator<=>(const ContentRef&) const = default;
};

// A keyed hash of a chunk or a file. Those of different algorithms say nothing about each other.
struct ContentDigest {
  enum Algorithm : uint8_t { kHmacSha256, kBlake3 };
  Algorithm algorithm = kHmacSha256;
  Bytes bytes;

  bool empty() const { return bytes.empty(); }
  bool operator==(const ContentDigest&) const = default;
};

}  // namespace sheaf
