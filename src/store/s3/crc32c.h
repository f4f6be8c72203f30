#pragma once

#include "base/bytes.h"

namespace sheaf {

// The checksum that S3's uploads carry (RFC 3720, appendix B.4).
// `before` is the sum of the bytes that these follow.
uint32_t crc32c(ByteView bytes, uint32_t before = 0);

}  // namespace sheaf
