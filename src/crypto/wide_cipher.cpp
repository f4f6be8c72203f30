#include "crypto/cipher.h"

#ifdef SHEAF_WIDE_CIPHER

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "crypto/owned.h"

namespace sheaf {
namespace {

// It holds only pointers to functions, as far as GCM goes, so all threads share it.
IMB_MGR* manager() {
  static IMB_MGR* const instance = [] {
    const bool wide = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq");
    IMB_MGR* made = wide ? alloc_mb_mgr(0) : nullptr;
    IMB_ARCH architecture = IMB_ARCH_NONE;
    if (made != nullptr) init_mb_mgr_auto(made, &architecture);
    if (architecture == IMB_ARCH_AVX512 && (made->features & IMB_FEATURE_VAES) != 0) return made;
    if (made != nullptr) free_mb_mgr(made);
    return static_cast<IMB_MGR*>(nullptr);
  }();
  return instance;
}

class WideCipher final : public Cipher {
 public:
  void setKey(ByteView key) override { IMB_AES256_GCM_PRE(manager(), key.data(), &key_); }

  Tag encrypt(const Message& message) override {
    if (message.out == nullptr) return authenticate(message);
    Tag tag{};
    IMB_AES256_GCM_ENC(manager(), &key_, &context_, unsignedData(message.out), unsignedData(message.in),
                       message.in.size(), message.nonce.data(), unsignedData(message.associated),
                       message.associated.size(), unsignedData(tag.data()), tag.size());
    return tag;
  }

  bool decrypt(const Message& message, Tag tag) override {
    Tag right{};
    if (message.out == nullptr) {
      right = authenticate(message);
    } else {
      IMB_AES256_GCM_DEC(manager(), &key_, &context_, unsignedData(message.out), unsignedData(message.in),
                         message.in.size(), message.nonce.data(), unsignedData(message.associated),
                         message.associated.size(), unsignedData(right.data()), right.size());
    }
    return CRYPTO_memcmp(right.data(), tag.data(), tag.size()) == 0;
  }

 private:
  Tag authenticate(const Message& message) {
    IMB_AES256_GMAC_INIT(manager(), &key_, &context_, message.nonce.data(), message.nonce.size());
    for (const ByteView part : {message.associated, message.in}) {
      if (!part.empty()) IMB_AES256_GMAC_UPDATE(manager(), &key_, &context_, unsignedData(part), part.size());
    }
    Tag tag{};
    IMB_AES256_GMAC_FINALIZE(manager(), &key_, &context_, unsignedData(tag.data()), tag.size());
    return tag;
  }

  alignas(64) gcm_key_data key_{};
  gcm_context_data context_{};
};

}  // namespace

std::unique_ptr<Cipher> makeWideCipher() { return manager() != nullptr ? std::make_unique<WideCipher>() : nullptr; }

}  // namespace sheaf

#else

std::unique_ptr<sheaf::Cipher> sheaf::makeWideCipher() { return nullptr; }

#endif
