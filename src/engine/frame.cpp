#include "engine/frame.h"

#include <xxhash.h>

#include <array>

#include "base/buffer.h"
#include "base/codec.h"

namespace sheaf {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kHeaderBytes = 17;

uint64_t checksum(ByteView record, ByteView payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), XXH3_64bits(record.data(), record.size()));
}

}  // namespace

void FrameStream::send(ByteView record, ByteView payload) {
  if (record.size() + payload.size() > max_bytes_) {
    fail(Fault::kFailed, "a frame of {} bytes is over the limit of {}", record.size() + payload.size(), max_bytes_);
  }
  Bytes head;
  Encoder out(head);
  out.byte(kVersion);
  out.fixed32(record.size());
  out.fixed32(payload.size());
  out.fixed64(checksum(record, payload));
  out.raw(record);
  const Budget::Lease turn = turn_.take();
  stream_.write(head);
  if (!payload.empty()) stream_.write(payload);
}

Frame FrameStream::receive() {
  std::array<char, kHeaderBytes> header{};
  stream_.readExactly(header.data(), header.size());
  Decoder in({header.data(), header.size()});
  if (const uint8_t version = in.byte(); version != kVersion) {
    fail(Fault::kDamaged, "a frame is garbled, or of the unknown version {}", version);
  }
  const size_t record_bytes = in.fixed32();
  const size_t payload_bytes = in.fixed32();
  if (record_bytes + payload_bytes > max_bytes_) {
    fail(Fault::kDamaged, "a frame of {} bytes is over the limit of {}", record_bytes + payload_bytes, max_bytes_);
  }
  Frame frame;
  resizeUninitialized(frame.record, record_bytes);
  resizeUninitialized(frame.payload, payload_bytes);
  stream_.readExactly(frame.record.data(), record_bytes);
  stream_.readExactly(frame.payload.data(), payload_bytes);
  if (in.fixed64() != checksum(frame.record, frame.payload)) fail(Fault::kDamaged, "a frame fails its checksum");
  return frame;
}

}  // namespace sheaf
