#pragma once

#include <initializer_list>
#include <memory>

#include "base/bytes.h"

namespace sheaf {

// Of keys, and of both digests.
constexpr size_t kDigestBytes = 32;

// HMAC-SHA-256 under one key.
class Hmac {
 public:
  // The use keeps keys and digests apart.
  enum Use : unsigned char { kBlockKey = 'b', kDigest = 'h', kDerivedKey = 'd', kContentsKey = 'c' };

  explicit Hmac(ByteView key);
  ~Hmac();
  Bytes of(Use use, ByteView bytes);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Keyed BLAKE3 of the parts, end to end.
Bytes blake3(ByteView key, std::initializer_list<ByteView> parts);

}  // namespace sheaf
