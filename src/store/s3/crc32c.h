#pragma once

#include "base/bytes.h"

namespace sheaf {

// The checksum that S3's uploads carry (RFC 3720, appendix B.4).
uint32_t crc32c(ByteView bytes);

}  // namespace sheaf
