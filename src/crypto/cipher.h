#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace sheaf {

// AES-256-GCM. All implementations give the same bytes.
class Cipher {
 public:
  using Nonce = std::array<unsigned char, 12>;
  using Tag = std::array<char, 16>;

  struct Message {
    Nonce nonce;
    ByteView associated;
    ByteView in;
    // As large as `in`, and may be the same memory. If null, `in` is only authenticated.
    char* out;
  };

  virtual ~Cipher() = default;
  virtual void setKey(ByteView key) = 0;
  virtual Tag encrypt(const Message& message) = 0;
  // False if the tag is wrong.
  virtual bool decrypt(const Message& message, Tag tag) = 0;
};

// OpenSSL's, for any processor.
std::unique_ptr<Cipher> makePortableCipher();
// Intel's, which is three times as fast as OpenSSL 3.0's. Null unless the processor has AVX-512 and VAES.
std::unique_ptr<Cipher> makeWideCipher();

}  // namespace sheaf
