#pragma once

#include "crypto/sealer.h"
#include "format/content_ref.h"
#include "model/attributes.h"

namespace sheaf {

// The digest of a chunk, or of a whole file: `bytes` are those of `spans`, end to end.
ContentDigest digestOf(Sealer& sealer, const std::vector<Span>& spans, ByteView bytes,
                       ContentDigest::Algorithm algorithm = ContentDigest::kBlake3);

// Whether `stored`, which may be cut short, is a digest of these contents. It computes whichever algorithm that has, so
// an old repository stores nothing again, unless `known` is the whole digest of that algorithm.
bool isDigestOf(Sealer& sealer, const ContentDigest& stored, const std::vector<Span>& spans, ByteView bytes,
                const ContentDigest& known = {});

}  // namespace sheaf
