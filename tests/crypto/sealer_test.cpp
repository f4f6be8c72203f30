#include "crypto/sealer.h"

#include <openssl/evp.h>

#include <set>

#include "crypto/password.h"
#include "table/fixture.h"

namespace sheaf {
namespace {

class SealerTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutEncryption, SealerTest, testing::Bool());

TEST_P(SealerTest, AnotherSealerOpensWhatOneSealed) {
  simulate(1, [] {
    Sealer writer(testKey(GetParam()));
    Sealer reader(testKey(GetParam()));
    for (const Bytes& plain : {Bytes(), Bytes("x"), Bytes(100000, 'a'), randomBytes(100000)}) {
      const Bytes sealed = writer.seal("here", plain);
      EXPECT_EQ(reader.open("here", sealed), plain);
      EXPECT_LE(sealed.size(), plain.size() + 36);
    }
    EXPECT_LT(writer.seal("here", Bytes(100000, 'a')).size(), 100);
    EXPECT_EQ(writer.seal("here", "the secret").find("the secret") == Bytes::npos, GetParam());
  });
}

TEST_P(SealerTest, EveryChangeIsDamage) {
  simulate(1, [] {
    Sealer sealer(testKey(GetParam()));
    const Bytes sealed = sealer.seal("here", Bytes(200, 'a') + "end");
    const auto faultOf = [&](ByteView context, ByteView bytes) {
      return errorOf([&] { sealer.open(context, bytes); }).fault();
    };
    for (size_t bit = 0; bit < sealed.size() * 8; ++bit) {
      Bytes flipped = sealed;
      flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
      EXPECT_EQ(faultOf("here", flipped), Fault::kDamaged) << bit;
      EXPECT_EQ(faultOf("here", sealed.substr(0, bit / 8)), Fault::kDamaged) << bit;
    }
    EXPECT_EQ(faultOf("here", sealed + 'x'), Fault::kDamaged);
    EXPECT_EQ(faultOf("there", sealed), Fault::kDamaged);
    EXPECT_EQ(faultOf("here", Sealer({Bytes(32, 'o'), GetParam()}).seal("here", "x")), Fault::kDamaged);
    EXPECT_EQ(faultOf("here", Sealer(testKey(!GetParam())).seal("here", "x")), Fault::kDamaged);
    EXPECT_EQ(sealer.open("here", sealed), Bytes(200, 'a') + "end");
  });
}

TEST(Sealer, NeverSealsAlike) {
  simulate(1, [] {
    std::set<Bytes> tags;
    for (int process = 0; process < 30; ++process) {
      Sealer sealer(testKey());
      for (int block = 0; block < 30; ++block) {
        const Bytes sealed = sealer.seal("here", "same");
        tags.insert(sealed.substr(sealed.size() - 16));
      }
    }
    EXPECT_EQ(tags.size(), 900);
  });
}

TEST(Sealer, DigestsAndDerivedKeysAreKeyedAndApart) {
  Sealer sealer(testKey(false));
  // python3 -c 'import hmac; print(hmac.digest(b"k" * 32, b"habc", "sha256").hex())'
  EXPECT_EQ(toHex(sealer.digest("abc")), "f3f6d0a5dd856d6ade7cff02ad9acc308bfb005b0bb2d1fd563800fe6b7c38ea");
  EXPECT_NE(sealer.derive("abc").secret, sealer.digest("abc"));
  EXPECT_NE(sealer.derive("abc").secret, sealer.derive("abd").secret);
  EXPECT_TRUE(sealer.derive("abc").encrypt);
}

TEST(Password, GivesTheKeyOfOpenSslsScrypt) {
  const auto compare = [](ByteView password, const PasswordCost& cost) {
    const unsigned char salt[] = "salt";
    Bytes expected(32, '\0');
    ASSERT_EQ(EVP_PBE_scrypt(password.data(), password.size(), salt, 4, cost.n, cost.r, cost.p, UINT64_MAX,
                             reinterpret_cast<unsigned char*>(expected.data()), expected.size()),
              1);
    EXPECT_EQ(toHex(keyFromPassword(password, "salt", cost).secret), toHex(expected)) << cost.n;
  };
  compare("usual", {});
  for (const PasswordCost cost : {PasswordCost{2, 1, 1}, {16, 1, 16}, {1024, 3, 2}, {256, 16, 5}}) {
    for (const ByteView password : {ByteView(""), ByteView("p"), ByteView("with a \0 in it", 14)})
      compare(password, cost);
  }
}

TEST(Password, RefusesAnAbsurdCost) {
  EXPECT_EQ(errorOf([] { keyFromPassword("p", "s", {uint64_t{1} << 40, 8, 1}); }).fault(), Fault::kDamaged);
  EXPECT_EQ(errorOf([] { keyFromPassword("p", "s", {1024, 8, 100000}); }).fault(), Fault::kDamaged);
  EXPECT_EQ(errorOf([] { keyFromPassword("p", "s", {2, 1 << 22, 16}); }).fault(), Fault::kDamaged);
}

}  // namespace
}  // namespace sheaf
