#include "store/s3/crc32c.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <random>

namespace sheaf {
namespace {

TEST(Crc32c, GivesThePublishedSums) {
  EXPECT_EQ(crc32c(""), 0);
  EXPECT_EQ(crc32c("123456789"), 0xe3069283);
  EXPECT_EQ(crc32c(Bytes(32, '\0')), 0x8a9136aa);
}

TEST(Crc32c, AgreesWithATableAtAnySizeAndAlignment) {
  std::mt19937_64 chance(1);
  Bytes bytes(200 * kKiB, '\0');
  for (char& byte : bytes) byte = static_cast<char>(chance());
  for (size_t round = 0; round < 500; ++round) {
    const size_t near_a_lanes_end = (1 + chance() % 12) * 8 * kKiB + chance() % 19 - 9;
    const ByteView part = ByteView(bytes).substr(chance() % 64, round % 2 == 0 ? near_a_lanes_end : round);
    const uint32_t right = boost::crc<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true>(part.data(), part.size());
    ASSERT_EQ(crc32c(part), right) << part.size();
  }
}

}  // namespace
}  // namespace sheaf
