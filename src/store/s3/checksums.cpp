#include "store/s3/checksums.h"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "base/codec.h"
#include "base/fiber.h"
#include "store/http/message.h"
#include "store/s3/crc32c.h"

namespace sheaf {
namespace {

// Runs a computation over so many bytes, on the pool if they are many.
void compute(size_t bytes, const std::function<void()>& call) {
  bytes < kOffloadHashFromBytes ? call() : offload(call);
}

Bytes digest(const EVP_MD* kind, Pieces pieces) {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const auto add = [&](ByteView piece) { return EVP_DigestUpdate(context.get(), piece.data(), piece.size()) == 1; };
  Bytes out(EVP_MD_get_size(kind), '\0');
  if (EVP_DigestInit(context.get(), kind) != 1 || !std::ranges::all_of(pieces, add) ||
      EVP_DigestFinal(context.get(), reinterpret_cast<unsigned char*>(out.data()), nullptr) != 1) {
    fail(Fault::kFailed, "OpenSSL cannot compute {}", EVP_MD_get0_name(kind));
  }
  return out;
}

}  // namespace

size_t sizeOf(Pieces pieces) {
  size_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  return size;
}

std::string md5Header(Pieces body) {
  Bytes sum;
  compute(sizeOf(body), [&] { sum = digest(EVP_md5(), body); });
  return "Content-MD5: " + toBase64(sum);
}

std::string crc32cHeader(Pieces body) {
  uint32_t sum = 0;
  compute(sizeOf(body), [&] {
    for (const ByteView piece : body) sum = crc32c(piece, sum);
  });
  Bytes encoded;
  Encoder(encoded).fixed32(sum);
  return "x-amz-checksum-crc32c: " + toBase64(encoded);
}

std::string sha256Hex(ByteView body) {
  Bytes sum;
  compute(body.size(), [&] { sum = digest(EVP_sha256(), {&body, 1}); });
  return toHex(sum);
}

}  // namespace sheaf
