#pragma once

// What each libFuzzer target defines. A reader may refuse its input with Error(kDamaged); any other
// exception, a crash or a wrong answer is a finding.

#include "base/codec.h"
#include "base/retry.h"

namespace sheaf::fuzz {

// Sound inputs to start from, made by the real writers. `read` must take each without an error.
std::vector<Bytes> seeds();
// Runs as a fiber. The first byte of an input chooses among a target's readers.
void read(uint8_t reader, ByteView input);

inline Bytes seedFor(uint8_t reader, ByteView input) { return static_cast<char>(reader) + Bytes(input); }

// Whatever decodes must survive being written again.
template <typename Record>
void readRecord(ByteView input) {
  const Bytes again = encode(decode<Record>(input));
  SHEAF_ASSERT(encode(decode<Record>(again)) == again);
}

}  // namespace sheaf::fuzz
