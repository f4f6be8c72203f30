// The cipher, the digest and the compressor, each by itself.

#include <gtest/gtest.h>
#include <zstd.h>

#include <random>

#include "base/fiber.h"
#include "crypto/cipher.h"
#include "crypto/compressor.h"
#include "crypto/digest.h"

namespace sheaf {
namespace {

TEST(Cipher, TheWideOneGivesThePortableOnesBytes) {
  const std::unique_ptr<Cipher> wide = makeWideCipher();
  if (!wide) GTEST_SKIP() << "this processor has no AVX-512 with VAES";
  const std::unique_ptr<Cipher> portable = makePortableCipher();
  const Bytes key = randomBytes(32);
  wide->setKey(key);
  portable->setKey(key);
  for (const size_t size : {0, 1, 15, 16, 17, 255, 4096, 1'000'003}) {
    for (const bool encrypts : {true, false}) {
      const Bytes plain = randomBytes(size);
      const Bytes associated = randomBytes(size % 50 + 1);
      Bytes theirs = plain;
      Bytes ours = plain;
      const Cipher::Nonce nonce{1, 2, static_cast<unsigned char>(size)};
      Cipher::Tag tag = portable->encrypt({nonce, associated, theirs, encrypts ? theirs.data() : nullptr});
      const Cipher::Message in_place{nonce, associated, ours, encrypts ? ours.data() : nullptr};
      EXPECT_EQ(wide->encrypt(in_place), tag) << size;
      EXPECT_TRUE(ours == theirs) << size;
      EXPECT_TRUE(wide->decrypt(in_place, tag));
      EXPECT_TRUE(ours == plain);
      tag[15] ^= 1;
      EXPECT_FALSE(wide->decrypt({nonce, associated, theirs, encrypts ? theirs.data() : nullptr}, tag));
    }
  }
}

TEST(Blake3, IsTheKeyedHashOfItsSpecification) {
  const ByteView key = "whats the Elvish word for friend";
  EXPECT_EQ(toHex(blake3(key, {})), "92b2b75604ed3c761f9d6f62392c8a9227ad0ea3f09573e783f1498a4ed60d26");
  const Bytes bytes = randomBytes(100'000);
  EXPECT_EQ(blake3(key, {bytes}), blake3(key, {ByteView(bytes).substr(0, 777), ByteView(bytes).substr(777)}));
}

class CompressorTest : public testing::Test {
 protected:
  // Of 20 blocks, over what zstd's level 1 makes of them.
  double storedShare(const std::function<Bytes()>& block, bool hurried = false) {
    size_t ours = 0;
    size_t full = 0;
    for (int i = 0; i < 20; ++i) {
      const Bytes plain = block();
      Bytes out(Compressor::bound(plain.size()), '\0');
      full += ZSTD_compress(out.data(), out.size(), plain.data(), plain.size(), 1);
      const std::optional<size_t> size = compressor_.compress(plain, out.data(), hurried);
      ours += size.value_or(plain.size());
      Bytes again(plain.size(), '?');
      if (size)
        compressor_.decompress(ByteView(out).substr(0, *size), again.size(), [&](size_t) { return again.data(); });
      EXPECT_TRUE(!size || again == plain);
    }
    return static_cast<double>(ours) / static_cast<double>(full);
  }

  Bytes noise(size_t size) {
    Bytes bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }

  Bytes floats() {
    std::vector<float> values(kMiB / sizeof(float));
    for (float& value : values) value = std::normal_distribution<float>()(random_);
    return {reinterpret_cast<const char*>(values.data()), kMiB};
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp, cert-msc32-c)
  Compressor compressor_;
};

TEST_F(CompressorTest, TextGetsTheFullEffort) {
  EXPECT_LT(storedShare([&] { return toHex(noise(kMiB / 2)); }, /*hurried=*/true), 1.03);
}

TEST_F(CompressorTest, ShortRepeatsInSmallBlocksAreFound) {
  const auto rows = [&] {
    const Bytes shared = noise(40);
    Bytes bytes;
    while (bytes.size() <= 16 * kKiB) bytes += shared.substr(random_() % 8 * 5, 5) + noise(3);
    return bytes;
  };
  EXPECT_LT(storedShare(rows), 0.95);
}

TEST_F(CompressorTest, RepeatsThatNoSampleShowsAreFound) {
  const auto repeating = [&] {
    Bytes bytes = noise(100'003);
    while (bytes.size() < kMiB) bytes += bytes;
    return bytes.substr(0, kMiB);
  };
  EXPECT_LT(storedShare(repeating), 1.03);
}

TEST_F(CompressorTest, FloatsAreLeftAsTheyAreOnlyInHaste) {
  EXPECT_LT(storedShare([&] { return floats(); }), 1.03);
  EXPECT_GT(storedShare([&] { return floats(); }, /*hurried=*/true), 1.05);
}

}  // namespace
}  // namespace sheaf
