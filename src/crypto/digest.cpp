#include "crypto/digest.h"

#include <llvm-c/blake3.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <array>

#include "base/error.h"
#include "crypto/owned.h"

namespace sheaf {

struct Hmac::State {
  Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> context;
};

Hmac::Hmac(ByteView key) : state_(std::make_unique<State>()) {
  const Owned<EVP_MAC, EVP_MAC_free> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  if (!hmac)
    fail(Fault::kFailed,
         "OpenSSL offers no HMAC. Do its settings (OPENSSL_CONF) ask for a FIPS provider that it lacks?");
  state_->context.reset(EVP_MAC_CTX_new(hmac.get()));
  std::string hash = "SHA256";
  const std::array parameters = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, hash.data(), 0),
                                 OSSL_PARAM_construct_end()};
  SHEAF_ASSERT(EVP_MAC_init(state_->context.get(), unsignedData(key), key.size(), parameters.data()) == 1);
}

Hmac::~Hmac() = default;

Bytes Hmac::of(Use use, ByteView bytes) {
  EVP_MAC_CTX* context = state_->context.get();
  const unsigned char label = use;
  Bytes out(kDigestBytes, '\0');
  SHEAF_ASSERT(EVP_MAC_init(context, nullptr, 0, nullptr) == 1);
  SHEAF_ASSERT(EVP_MAC_update(context, &label, 1) == 1);
  SHEAF_ASSERT(EVP_MAC_update(context, unsignedData(bytes), bytes.size()) == 1);
  SHEAF_ASSERT(EVP_MAC_final(context, unsignedData(out.data()), nullptr, out.size()) == 1);
  return out;
}

Bytes blake3(ByteView key, std::initializer_list<ByteView> parts) {
  SHEAF_ASSERT(key.size() == LLVM_BLAKE3_KEY_LEN);
  llvm_blake3_hasher hasher;
  llvm_blake3_hasher_init_keyed(&hasher, unsignedData(key));
  for (const ByteView part : parts) llvm_blake3_hasher_update(&hasher, part.data(), part.size());
  Bytes out(kDigestBytes, '\0');
  llvm_blake3_hasher_finalize(&hasher, unsignedData(out.data()), out.size());
  return out;
}

}  // namespace sheaf
