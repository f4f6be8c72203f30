#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"

namespace sheaf {

// zstd, with as little effort as stores about the same (journal/compression.md). For one thread.
class Compressor {
 public:
  Compressor();
  ~Compressor();

  static size_t bound(size_t plain_bytes);
  // Writes at most bound() bytes, and returns how many. Nothing if `plain` is better stored as it is. While `hurried`,
  // a small saving is not worth any effort.
  std::optional<size_t> compress(ByteView plain, char* out, bool hurried);
  // Throws Error(kDamaged).
  // `room` is asked for so many bytes.
  void decompress(ByteView packed, size_t most_bytes, const std::function<char*(size_t)>& room);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
