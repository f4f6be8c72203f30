#include "crypto/sealer.h"

#include "base/codec.h"
#include "base/fiber.h"
#include "base/load.h"
#include "crypto/cipher.h"
#include "crypto/compressor.h"
#include "crypto/digest.h"

namespace sheaf {
namespace {

// A sealed block is: version, flags, salt, counter, payload, tag. The salt picks a key of its own for
// each writer, and the counter is the nonce under that key, so nonces never meet.
constexpr uint8_t kVersion = 1;
constexpr uint8_t kCompressed = 1;
constexpr size_t kFlagsOffset = 1;
constexpr size_t kSaltBytes = 16;
constexpr size_t kTagBytes = sizeof(Cipher::Tag);
constexpr uint64_t kMostBytesPerSalt = 16 * kGiB;
constexpr size_t kMostPlainBytes = kGiB;

// A cipher, and the salt that its key was made from.
struct SaltedCipher {
  void rekey(Hmac& mac, ByteView new_salt) {
    if (!cipher) cipher = makeWideCipher();
    if (!cipher) cipher = makePortableCipher();
    cipher->setKey(mac.of(Hmac::kBlockKey, new_salt));
    salt = new_salt;
  }

  std::unique_ptr<Cipher> cipher;
  Bytes salt;
};

Cipher::Nonce nonceOf(uint64_t counter) {
  Cipher::Nonce nonce{};
  const uint64_t big_endian = htobe64(counter);
  std::memcpy(nonce.data() + 4, &big_endian, sizeof big_endian);
  return nonce;
}

Bytes associatedData(Bytes header, bool encrypt, ByteView context) {
  Encoder out(header);
  out.put(encrypt);
  out.sized(context);
  return header;
}

// New bytes hold anything.
char* resize(Bytes& bytes, size_t size) {
  resizeUninitialized(bytes, size);
  return bytes.data();
}

char* resize(Buffer& buffer, size_t size) {
  buffer.resize(size);
  return buffer.data();
}

[[noreturn]] void failAuthentication() { fail(Fault::kDamaged, "a block is damaged: it fails authentication"); }

}  // namespace

struct Sealer::State {
  explicit State(const MasterKey& key) : encrypt(key.encrypt), mac(key.secret) {}

  // `out` is Bytes or a Buffer. The block is compressed straight into it, and encrypted there.
  template <typename Out>
  void seal(ByteView context, ByteView plain, Out& out, bool hurried) {
    if (plain.size() > kMostPlainBytes) {
      fail(Fault::kFailed, "a block of {} bytes is over the limit of 1 GiB", plain.size());
    }
    if (bytes_under_salt >= kMostBytesPerSalt) {
      sealing.rekey(mac, randomBytes(kSaltBytes));
      counter = bytes_under_salt = 0;
    }
    Bytes header{kVersion, 0};
    Encoder(header).raw(sealing.salt);
    Encoder(header).varint(counter);

    const size_t start = out.size();
    resize(out, start + header.size() + Compressor::bound(plain.size()) + kTagBytes);
    char* body = out.data() + start + header.size();
    const std::optional<size_t> packed = compressor.compress(plain, body, hurried);
    const ByteView payload = packed ? ByteView(body, *packed) : plain;
    if (packed) header[kFlagsOffset] = kCompressed;
    if (!packed && !encrypt) plain.copy(body, plain.size());
    header.copy(out.data() + start, header.size());

    const Bytes associated = associatedData(header, encrypt, context);
    const Cipher::Tag tag =
        sealing.cipher->encrypt({nonceOf(counter++), associated, payload, encrypt ? body : nullptr});
    std::ranges::copy(tag, body + payload.size());
    resize(out, start + header.size() + payload.size() + kTagBytes);
    bytes_under_salt += payload.size() + kTagBytes;
  }

  template <typename Out>
  Out open(ByteView context, ByteView sealed) {
    Decoder in(sealed);
    const uint8_t version = in.byte();
    const uint8_t flags = in.byte();
    const ByteView salt = in.raw(kSaltBytes);
    const uint64_t number = in.varint();
    const ByteView header = sealed.substr(0, sealed.size() - in.rest().size());
    if (in.rest().size() < kTagBytes || in.rest().size() > kMostPlainBytes + kTagBytes) failAuthentication();
    const ByteView payload = in.raw(in.rest().size() - kTagBytes);
    Cipher::Tag tag{};
    in.rest().copy(tag.data(), tag.size());

    Out plain;
    char* decrypted = nullptr;
    if (encrypt) decrypted = flags == kCompressed ? resize(scratch, payload.size()) : resize(plain, payload.size());
    if (salt != opening.salt) opening.rekey(mac, salt);
    const Bytes associated = associatedData(Bytes(header), encrypt, context);
    const Cipher::Message message{nonceOf(number), associated, payload, decrypted};
    if (!opening.cipher->decrypt(message, tag)) failAuthentication();

    // Only now, so that a flipped bit counts as damage. Later versions keep this envelope.
    if (version != kVersion || flags > kCompressed) {
      fail(Fault::kNewer, "a block has format version {}, which needs a newer Sheaf", version);
    }
    if (flags == kCompressed) {
      compressor.decompress(encrypt ? scratch.view() : payload, kMostPlainBytes,
                            [&](size_t size) { return resize(plain, size); });
    } else if (!encrypt) {
      payload.copy(resize(plain, payload.size()), payload.size());
    }
    return plain;
  }

  bool encrypt;
  Hmac mac;
  Compressor compressor;
  SaltedCipher sealing;
  SaltedCipher opening;
  uint64_t counter = 0;
  uint64_t bytes_under_salt = kMostBytesPerSalt;
  Bytes contents_key;
  Buffer scratch;
};

Sealer::Sealer(const MasterKey& key) : state_(std::make_unique<State>(key)) {}
Sealer::~Sealer() = default;

void Sealer::seal(ByteView context, ByteView plain, Bytes& out) {
  state_->seal(context, plain, out, /*hurried=*/false);
}

Bytes Sealer::seal(ByteView context, ByteView plain) {
  Bytes out;
  seal(context, plain, out);
  return out;
}

void Sealer::sealContents(ByteView context, ByteView plain, Buffer& out) {
  state_->seal(context, plain, out, isCpuBound());
}

Bytes Sealer::open(ByteView context, ByteView sealed) { return state_->open<Bytes>(context, sealed); }

Buffer Sealer::openContents(ByteView context, ByteView sealed) { return state_->open<Buffer>(context, sealed); }

Bytes Sealer::digest(ByteView bytes) { return state_->mac.of(Hmac::kDigest, bytes); }

Bytes Sealer::digestContents(std::initializer_list<ByteView> parts) {
  if (state_->contents_key.empty()) state_->contents_key = state_->mac.of(Hmac::kContentsKey, {});
  return blake3(state_->contents_key, parts);
}

MasterKey Sealer::derive(ByteView purpose) const { return {state_->mac.of(Hmac::kDerivedKey, purpose), true}; }

}  // namespace sheaf
