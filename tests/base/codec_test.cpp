#include "base/codec.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

struct Old {
  int64_t number = 0;
  std::map<std::string, std::vector<uint32_t>> lists;
};

struct New {
  int64_t number = 0;
  std::map<std::string, std::vector<uint32_t>> lists;
  std::optional<Bytes> added = "default";
};

TEST(Codec, AppendedFieldKeepsItsDefault) {
  const Old old{INT64_MIN, {{"a", {1, UINT32_MAX}}}};
  const auto decoded = decode<New>(encode(old));
  EXPECT_EQ(decoded.number, old.number);
  EXPECT_EQ(decoded.lists, old.lists);
  EXPECT_EQ(decoded.added, "default");
  EXPECT_THROW(decode<Old>(encode(decoded)), Error);
}

TEST(Codec, EveryTruncationIsRefused) {
  const Bytes whole = encode(New{-300, {{"key", {70000}}}, "value"});
  for (size_t size = 0; size < whole.size(); ++size) EXPECT_THROW(decode<New>(whole.substr(0, size)), Error);
}

}  // namespace
}  // namespace sheaf
