#include "browse/local_copy.h"

#include <gtest/gtest.h>

#include <random>

#include "base/fiber.h"

namespace sheaf {
namespace {

// One object, far away.
struct DistantStore final : Store {
  Bytes getRange(const std::string& /*key*/, uint64_t offset, uint64_t size) override {
    EXPECT_LE(offset + size, object.size());
    fetched += size;
    return object.substr(offset, size);
  }
  void put(const std::string& /*key*/, ByteView /*bytes*/) override {}
  Bytes get(const std::string& /*key*/) override { return object; }
  uint64_t size(const std::string& /*key*/) override { return object.size(); }
  void list(const std::string& /*folder*/, const std::function<void(const Entry&)>& /*visit*/) override {}
  void remove(const std::vector<std::string>& /*keys*/) override {}
  size_t requestCostBytes() const override { return kMiB; }

  Bytes object = randomBytes(5 * kMiB + 77);
  uint64_t fetched = 0;
};

TEST(LocalCopy, FetchesEachByteOnceAndIsRightHoweverLittleRoomItHas) {
  for (const uint64_t room : {size_t{0}, kMiB, 8 * kMiB}) {
    DistantStore store;
    LocalCopy copy(room);
    copy.add({.tables = {{0, {{.object = "segment", .size = store.object.size()}}}}});
    const std::array views{copy.over(store), copy.over(store)};
    std::mt19937_64 random(room);
    for (size_t turn = 0; turn < 300; ++turn) {
      const uint64_t offset = random() % store.object.size();
      const uint64_t size = std::min<uint64_t>(random() % kMiB, store.object.size() - offset);
      ASSERT_TRUE(views[turn % 2]->getRange("segment", offset, size) == store.object.substr(offset, size));
    }
    EXPECT_EQ(store.fetched == store.object.size(), room > store.object.size());

    store.fetched = 0;
    for (const auto& view : views) ASSERT_TRUE(view->getRange("pack", 999, kMiB) == store.object.substr(999, kMiB));
    EXPECT_EQ(store.fetched, room == 0 ? 2 * kMiB : kMiB);
  }
}

}  // namespace
}  // namespace sheaf
