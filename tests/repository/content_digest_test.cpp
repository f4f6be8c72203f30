#include "repository/content_digest.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace sheaf {
namespace {

TEST(ContentDigest, OneOfFormatOneStillMatches) {
  Sealer sealer({Bytes(32, 'k')});
  const std::vector<Span> spans = {{8, 3}};
  const ContentDigest old{ContentDigest::kHmacSha256, sealer.digest(encode(spans) + sealer.digest("abc"))};
  const ContentDigest fresh = digestOf(sealer, spans, "abc");
  EXPECT_EQ(fresh.algorithm, ContentDigest::kBlake3);
  for (const ContentDigest& stored : {old, fresh, ContentDigest{fresh.algorithm, fresh.bytes.substr(0, 16)}}) {
    EXPECT_TRUE(isDigestOf(sealer, stored, spans, "abc"));
    EXPECT_TRUE(isDigestOf(sealer, stored, spans, "abc", fresh));
    EXPECT_FALSE(isDigestOf(sealer, stored, spans, "abd"));
    EXPECT_FALSE(isDigestOf(sealer, stored, {{9, 3}}, "abc"));
  }
  EXPECT_FALSE(isDigestOf(sealer, {}, spans, "abc"));
}

TEST(ContentDigest, NeverChanges) {
  Sealer sealer({Bytes(32, 'k')});
  EXPECT_EQ(toHex(digestOf(sealer, {{8, 3}}, "abc").bytes),
            "2aff6037ca7f68f6269998fb401cccaa27c594aeca4f6848b596ff1d54af1513");
}

}  // namespace
}  // namespace sheaf
