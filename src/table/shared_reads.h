#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace sheaf {

// Some stored bytes of a segment or a list.
struct SegmentRead {
  std::string object;
  uint64_t object_size = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  bool is_passing = false;  // it is large, and nobody will come back for it

  static constexpr uint64_t kMostBytes = 4 * kMiB;
  bool isValid() const { return size > 0 && size <= kMostBytes && size <= object_size && offset <= object_size - size; }
};

// A segment's pages are of equal size, so that none is a mere remainder.
inline uint64_t pageBytesOf(uint64_t object_size, uint64_t request_bytes) {
  return (object_size - 1) / std::max<uint64_t>(object_size / request_bytes, 1) + 1;
}

// What other readers have fetched from the store, or will want too. It is never the last word: a reader that gets
// nothing, or bytes that do not open, asks the store itself.
class SharedReads {
 public:
  virtual ~SharedReads() = default;
  // For a read that is valid. It throws no Error.
  virtual std::optional<Bytes> read(const SegmentRead& read) = 0;
};

}  // namespace sheaf
