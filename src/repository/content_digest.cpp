#include "repository/content_digest.h"

#include "base/codec.h"

namespace sheaf {
namespace {

constexpr size_t kLeastDigestBytes = 16;

}  // namespace

ContentDigest digestOf(Sealer& sealer, const std::vector<Span>& spans, ByteView bytes,
                       ContentDigest::Algorithm algorithm) {
  const Bytes where = encode(spans);
  if (algorithm == ContentDigest::kHmacSha256) return {algorithm, sealer.digest(where + sealer.digest(bytes))};
  // The bytes come first, since BLAKE3 is fastest on whole KiB. The length at the end tells the two apart.
  Bytes length;
  Encoder(length).fixed32(where.size());
  return {ContentDigest::kBlake3, sealer.digestContents({bytes, where, length})};
}

bool isDigestOf(Sealer& sealer, const ContentDigest& stored, const std::vector<Span>& spans, ByteView bytes,
                const ContentDigest& known) {
  if (stored.bytes.size() < kLeastDigestBytes) return false;
  const bool is_known = !known.empty() && known.algorithm == stored.algorithm;
  const ContentDigest whole = is_known ? known : digestOf(sealer, spans, bytes, stored.algorithm);
  return whole.algorithm == stored.algorithm && whole.bytes.starts_with(stored.bytes);
}

}  // namespace sheaf
