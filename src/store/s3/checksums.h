#pragma once

// What guards the body of a request. Those of many bytes are computed on the pool.

#include <span>
#include <string>

#include "base/bytes.h"

namespace sheaf {

using Pieces = std::span<const ByteView>;

size_t sizeOf(Pieces pieces);
std::string md5Header(Pieces body);
std::string crc32cHeader(Pieces body);
std::string sha256Hex(ByteView body);

constexpr size_t kOffloadHashFromBytes = 64 * kKiB;

}  // namespace sheaf
