#pragma once

#include <algorithm>
#include <cstdint>

namespace sheaf {

// A sum of file sizes that can be kept in counters, and taken apart again, though two sparse files overflow 64 bits.
struct ByteSum {
  uint64_t low = 0;   // the sum, modulo 2^64
  uint64_t high = 0;  // the sum of the sizes' upper halves

  static ByteSum of(uint64_t size) { return {size, size >> 32}; }
  ByteSum operator+(const ByteSum& more) const { return {low + more.low, high + more.high}; }
  ByteSum operator-(const ByteSum& less) const { return {low - less.low, high - less.high}; }
  bool operator==(const ByteSum&) const = default;
  // It stops at the largest size that a file can have.
  uint64_t value() const {
    return static_cast<int64_t>(high) > INT32_MAX ? INT64_MAX : std::min<uint64_t>(low, INT64_MAX);
  }
};

}  // namespace sheaf
