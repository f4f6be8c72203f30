#include "base/shared_memory.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace sheaf {
namespace {

Buffer filled(Buffer buffer, ByteView bytes) {
  buffer.resize(bytes.size());
  bytes.copy(buffer.data(), bytes.size());
  return buffer;
}

TEST(SharedMemory, TheParentSeesWhatTheChildWroteEvenAfterItsEnd) {
  const Descriptor memory = makeSharedMemory();
  bool released = false;
  Buffer seen;
  {
    SharedBufferPool pool(memory);
    const Buffer first = pool.take(1);
    const Buffer second = filled(pool.take(kMiB), "pack");
    seen = mapSharedSlot(memory, pool.slotOf(second).value(), second.size(), [&] { released = true; });
  }
  EXPECT_EQ(ByteView(seen), "pack");
  seen = {};
  EXPECT_TRUE(released);
  EXPECT_THROW(mapSharedSlot(memory, kSharedSlots, 1, {}), Error);
}

TEST(SharedMemory, TheHeapServesWhenNoSlotDoes) {
  const Descriptor memory = makeSharedMemory();
  SharedBufferPool pool(memory);
  std::vector<Buffer> buffers;
  while (buffers.size() < kSharedSlots) buffers.push_back(filled(pool.take(1), "x"));
  EXPECT_FALSE(pool.slotOf(filled(pool.take(1), "x")));
  buffers[2].resize(kSharedSlotBytes + 1);
  EXPECT_FALSE(pool.slotOf(buffers[2]));
  EXPECT_EQ(buffers[2].data()[0], 'x');
  EXPECT_EQ(pool.slotOf(pool.take(1)), 2U);
}

}  // namespace
}  // namespace sheaf
