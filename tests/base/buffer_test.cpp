#include <gtest/gtest.h>

#include "base/buffer_pool.h"

namespace sheaf {
namespace {

bool isAtHugePage(const Buffer& buffer) { return reinterpret_cast<uintptr_t>(buffer.data()) % kHugePageBytes == 0; }

TEST(Buffer, KeepsItsBytesOnTheWayThroughThePool) {
  Buffer buffer;
  Bytes model;
  for (const size_t size : {size_t{10}, kMiB, kMiB + 1, 2 * kMiB, 4 * kMiB, kLargestPooledBytes, 9 * kMiB}) {
    const Bytes more(size - model.size(), static_cast<char>('a' + size % 23));
    buffer += more;
    model += more;
    EXPECT_TRUE(buffer.view() == model) << size;
    EXPECT_TRUE(Buffer(buffer) == buffer) << size;
  }
}

TEST(Buffer, AChunkStartsAtAHugePageThatIsUsedAgain) {
  const char* first = nullptr;
  for (const size_t size : {4 * kMiB, 3 * kMiB}) {
    Buffer chunk;
    chunk.resize(size);
    EXPECT_TRUE(isAtHugePage(chunk));
    EXPECT_EQ(chunk.data(), first == nullptr ? chunk.data() : first);
    first = chunk.data();
  }
}

}  // namespace
}  // namespace sheaf
