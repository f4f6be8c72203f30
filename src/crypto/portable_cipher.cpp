#include <openssl/evp.h>

#include "base/error.h"
#include "crypto/cipher.h"
#include "crypto/owned.h"

namespace sheaf {
namespace {

class PortableCipher final : public Cipher {
 public:
  PortableCipher() { SHEAF_ASSERT(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, nullptr, nullptr, 1)); }

  void setKey(ByteView key) override {
    SHEAF_ASSERT(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, unsignedData(key), nullptr, -1) == 1);
  }

  Tag encrypt(const Message& message) override {
    process(message, /*encrypting=*/1);
    SHEAF_ASSERT(finish());
    Tag tag{};
    SHEAF_ASSERT(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data()) == 1);
    return tag;
  }

  bool decrypt(const Message& message, Tag tag) override {
    process(message, /*encrypting=*/0);
    SHEAF_ASSERT(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, tag.size(), tag.data()) == 1);
    return finish();
  }

 private:
  void process(const Message& message, int encrypting) {
    SHEAF_ASSERT(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, message.nonce.data(), encrypting) == 1);
    update(message.associated, nullptr);
    update(message.in, message.out);
  }

  void update(ByteView in, char* out) {
    int size = 0;
    if (in.empty()) return;
    SHEAF_ASSERT(EVP_CipherUpdate(context_.get(), unsignedData(out), &size, unsignedData(in), in.size()) == 1);
  }

  bool finish() {
    int size = 0;
    Tag nothing{};
    return EVP_CipherFinal_ex(context_.get(), unsignedData(nothing.data()), &size) == 1;
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

}  // namespace

std::unique_ptr<Cipher> makePortableCipher() { return std::make_unique<PortableCipher>(); }

}  // namespace sheaf
