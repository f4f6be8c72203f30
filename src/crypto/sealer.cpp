#include "crypto/sealer.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <zstd.h>

#include <array>

#include "base/codec.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

// A sealed block is: version, flags, salt, counter, payload, tag. The salt picks a key of its own for
// each writer, and the counter is the nonce under that key, so nonces never meet.
constexpr uint8_t kVersion = 1;
constexpr uint8_t kCompressed = 1;
constexpr size_t kSaltBytes = 16;
constexpr size_t kTagBytes = 16;
constexpr size_t kKeyBytes = 32;
constexpr uint64_t kMostBytesPerSalt = 16 * kGiB;
constexpr size_t kMostPlainBytes = kGiB;
constexpr size_t kLeastCompressedBytes = 64;
constexpr int kCompressionLevel = 1;

template <auto Free>
struct Freeing {
  template <typename T>
  void operator()(T* pointer) const {
    Free(pointer);
  }
};
template <typename T, auto Free>
using Owned = std::unique_ptr<T, Freeing<Free>>;

const unsigned char* unsignedData(ByteView bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* unsignedData(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

// HMAC-SHA-256 under one key.
class Mac {
 public:
  explicit Mac(ByteView key) {
    const Owned<EVP_MAC, EVP_MAC_free> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
    SHEAF_ASSERT(hmac);
    context_.reset(EVP_MAC_CTX_new(hmac.get()));
    std::string hash = "SHA256";
    const std::array parameters = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, hash.data(), 0),
                                   OSSL_PARAM_construct_end()};
    SHEAF_ASSERT(EVP_MAC_init(context_.get(), unsignedData(key), key.size(), parameters.data()) == 1);
  }

  // The use keeps keys and digests apart.
  enum Use : unsigned char { kBlockKey = 'b', kDigest = 'h', kDerivedKey = 'd' };
  Bytes of(Use use, ByteView bytes) {
    const unsigned char label = use;
    Bytes out(kKeyBytes, '\0');
    SHEAF_ASSERT(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1);
    SHEAF_ASSERT(EVP_MAC_update(context_.get(), &label, 1) == 1);
    SHEAF_ASSERT(EVP_MAC_update(context_.get(), unsignedData(bytes), bytes.size()) == 1);
    SHEAF_ASSERT(EVP_MAC_final(context_.get(), unsignedData(out.data()), nullptr, out.size()) == 1);
    return out;
  }

 private:
  Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> context_;
};

// AES-256-GCM in one direction.
class Cipher {
 public:
  explicit Cipher(bool sealing) : sealing_(sealing ? 1 : 0) {}

  ByteView salt() const { return salt_; }
  void rekey(Mac& mac, ByteView salt) {
    const EVP_CIPHER* cipher = context_ ? nullptr : EVP_aes_256_gcm();
    if (!context_) context_.reset(EVP_CIPHER_CTX_new());
    const Bytes key = mac.of(Mac::kBlockKey, salt);
    SHEAF_ASSERT(EVP_CipherInit_ex(context_.get(), cipher, nullptr, unsignedData(key), nullptr, sealing_) == 1);
    salt_ = salt;
  }

  void start(uint64_t counter, ByteView header, ByteView context, bool encrypt) {
    std::array<unsigned char, 12> nonce{};
    const uint64_t big_endian = htobe64(counter);
    std::memcpy(nonce.data() + 4, &big_endian, sizeof big_endian);
    SHEAF_ASSERT(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), sealing_) == 1);
    associated_ = header;
    Encoder out(associated_);
    out.put(encrypt);
    out.sized(context);
    update(associated_, nullptr);
  }

  // Without `out` the bytes are only authenticated.
  void update(ByteView in, char* out) {
    int size = 0;
    if (in.empty()) return;
    SHEAF_ASSERT(EVP_CipherUpdate(context_.get(), unsignedData(out), &size, unsignedData(in), in.size()) == 1);
  }

  void writeTag(char* tag) {
    SHEAF_ASSERT(finish());
    SHEAF_ASSERT(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1);
  }
  bool matchesTag(ByteView tag) {
    std::array<char, kTagBytes> copy{};
    tag.copy(copy.data(), copy.size());
    SHEAF_ASSERT(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, copy.data()) == 1);
    return finish();
  }

 private:
  bool finish() {
    int size = 0;
    std::array<unsigned char, kTagBytes> nothing{};
    return EVP_CipherFinal_ex(context_.get(), nothing.data(), &size) == 1;
  }

  int sealing_;
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
  Bytes salt_;
  Bytes associated_;
};

[[noreturn]] void failAuthentication() { fail(Fault::kDamaged, "a block is damaged: it fails authentication"); }

}  // namespace

struct Sealer::State {
  explicit State(const MasterKey& key) : encrypt(key.encrypt), mac(key.secret) {}

  char* room(size_t size) {
    if (scratch.size() < size) scratch.resize(size);
    return scratch.data();
  }

  // Empty if it saves nothing.
  ByteView compress(ByteView plain) {
    if (plain.size() < kLeastCompressedBytes) return {};
    if (!compressor) compressor.reset(ZSTD_createCCtx());
    const size_t capacity = ZSTD_compressBound(plain.size());
    char* out = room(capacity);
    const size_t size =
        ZSTD_compressCCtx(compressor.get(), out, capacity, plain.data(), plain.size(), kCompressionLevel);
    SHEAF_ASSERT(ZSTD_isError(size) == 0);
    return size < plain.size() ? ByteView(out, size) : ByteView();
  }

  Bytes decompress(ByteView packed) {
    const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
    if (size > kMostPlainBytes) Decoder::malformed();
    if (!decompressor) decompressor.reset(ZSTD_createDCtx());
    Bytes plain(size, '\0');
    if (ZSTD_decompressDCtx(decompressor.get(), plain.data(), size, packed.data(), packed.size()) != size) {
      Decoder::malformed();
    }
    return plain;
  }

  bool encrypt;
  Mac mac;
  Cipher sealing{true};
  Cipher opening{false};
  uint64_t counter = 0;
  uint64_t bytes_under_salt = kMostBytesPerSalt;
  Owned<ZSTD_CCtx, ZSTD_freeCCtx> compressor;
  Owned<ZSTD_DCtx, ZSTD_freeDCtx> decompressor;
  Bytes scratch;
};

Sealer::Sealer(const MasterKey& key) : state_(std::make_unique<State>(key)) {}
Sealer::~Sealer() = default;

void Sealer::seal(ByteView context, ByteView plain, Bytes& out) {
  State& state = *state_;
  if (plain.size() > kMostPlainBytes)
    fail(Fault::kFailed, "a block of {} bytes is over the limit of 1 GiB", plain.size());
  if (state.bytes_under_salt >= kMostBytesPerSalt) {
    state.sealing.rekey(state.mac, randomBytes(kSaltBytes));
    state.counter = state.bytes_under_salt = 0;
  }
  const ByteView packed = state.compress(plain);
  const ByteView payload = packed.empty() ? plain : packed;
  state.bytes_under_salt += payload.size() + kTagBytes;

  const size_t start = out.size();
  Encoder header(out);
  header.byte(kVersion);
  header.byte(packed.empty() ? 0 : kCompressed);
  header.raw(state.sealing.salt());
  header.varint(state.counter);
  state.sealing.start(state.counter++, ByteView(out).substr(start), context, state.encrypt);

  const size_t body = out.size();
  out.resize(body + payload.size() + kTagBytes);
  state.sealing.update(payload, state.encrypt ? &out[body] : nullptr);
  if (!state.encrypt) payload.copy(&out[body], payload.size());
  state.sealing.writeTag(&out[body + payload.size()]);
}

Bytes Sealer::seal(ByteView context, ByteView plain) {
  Bytes out;
  seal(context, plain, out);
  return out;
}

Bytes Sealer::open(ByteView context, ByteView sealed) {
  State& state = *state_;
  Decoder in(sealed);
  const uint8_t version = in.byte();
  const uint8_t flags = in.byte();
  const ByteView salt = in.raw(kSaltBytes);
  const uint64_t counter = in.varint();
  const ByteView header = sealed.substr(0, sealed.size() - in.rest().size());
  if (in.rest().size() < kTagBytes || in.rest().size() > kMostPlainBytes + kTagBytes) failAuthentication();
  const ByteView payload = in.raw(in.rest().size() - kTagBytes);

  if (salt != state.opening.salt()) state.opening.rekey(state.mac, salt);
  state.opening.start(counter, header, context, state.encrypt);
  Bytes plain(flags == kCompressed || !state.encrypt ? 0 : payload.size(), '\0');
  char* decrypted = !state.encrypt ? nullptr : flags == kCompressed ? state.room(payload.size()) : plain.data();
  state.opening.update(payload, decrypted);
  if (!state.opening.matchesTag(in.rest())) failAuthentication();
  // Only now, so that a flipped bit counts as damage. Later versions keep this envelope.
  if (version != kVersion || flags > kCompressed) {
    fail(Fault::kNewer, "a block has format version {}, which needs a newer Sheaf", version);
  }
  if (flags == kCompressed) return state.decompress(state.encrypt ? ByteView(decrypted, payload.size()) : payload);
  if (!state.encrypt) plain = payload;
  return plain;
}

Bytes Sealer::digest(ByteView bytes) { return state_->mac.of(Mac::kDigest, bytes); }

MasterKey Sealer::derive(ByteView purpose) const { return {state_->mac.of(Mac::kDerivedKey, purpose), true}; }

}  // namespace sheaf
