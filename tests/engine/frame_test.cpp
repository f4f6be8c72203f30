#include "engine/frame.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace sheaf {
namespace {

struct Tape : Stream {
  size_t read(char* out, size_t capacity) override {
    const size_t count = bytes.copy(out, capacity);
    bytes.erase(0, count);
    return count;
  }
  void write(ByteView more) override { bytes += more; }
  Bytes bytes;
};

Bytes framed(ByteView record, ByteView payload) {
  Tape tape;
  FrameStream(tape).send(record, payload);
  return tape.bytes;
}

std::optional<Fault> faultOf(Bytes bytes, size_t limit = kMiB) {
  Tape tape;
  tape.bytes = std::move(bytes);
  try {
    FrameStream(tape, limit).receive();
    return std::nullopt;
  } catch (const Error& error) {
    return error.fault();
  }
}

TEST(Frame, RoundTrip) {
  Tape tape;
  tape.bytes = framed("record", "payload");
  const Frame frame = FrameStream(tape).receive();
  EXPECT_EQ(frame.record, "record");
  EXPECT_EQ(frame.payload, "payload");
}

TEST(Frame, CutOffTailIsNoFrame) {
  const Bytes whole = framed("record", "payload");
  for (size_t size = 0; size < whole.size(); ++size) EXPECT_EQ(faultOf(whole.substr(0, size)), Fault::kUnavailable);
}

TEST(Frame, EveryFlippedBitIsNoticed) {
  const Bytes whole = framed("record", "payload");
  for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    Bytes garbled = whole + Bytes(kMiB, 'x');
    garbled[bit / 8] = static_cast<char>(garbled[bit / 8] ^ (1 << bit % 8));
    EXPECT_EQ(faultOf(garbled), Fault::kDamaged) << bit;
  }
}

TEST(Frame, OversizedIsRefusedBeforeItIsRead) {
  EXPECT_EQ(faultOf(framed("", Bytes(2000, 'x')).substr(0, 17), 1000), Fault::kDamaged);
}

}  // namespace
}  // namespace sheaf
