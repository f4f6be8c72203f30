#pragma once

#include "simfs/generator/generator.h"

namespace sheaf::simfs {

// What a random number is drawn for, so that no two uses agree.
enum class Generator::Draw : uint8_t {
  kServer,
  kBoundary,
  kType,
  kName,
  kOrder,
  kOwner,
  kAttributes,
  kXattr,
  kSize,
  kLayout,
  kHoles,
  kContents,
};

// A bijection that spreads every bit over all (SplitMix64's).
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

// A random number, scaled into [0, bound) without a division.
inline uint64_t below(uint64_t random, uint64_t bound) { return static_cast<__uint128_t>(random) * bound >> 64; }

inline uint64_t Generator::draw(Draw what, uint64_t number) const {
  return mix(key_ + (number << 4 | static_cast<uint64_t>(what)) * 0x9e3779b97f4a7c15);
}

}  // namespace sheaf::simfs
