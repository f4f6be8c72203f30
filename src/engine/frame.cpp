#include "engine/frame.h"

#include <xxhash.h>

#include <array>

#include "base/buffer.h"
#include "base/codec.h"

namespace sheaf {
namespace {

constexpr uint8_t kVersion = 1;
constexpr uint8_t kGoesOn = 0x81;
constexpr size_t kHeaderBytes = 17;

uint64_t checksum(ByteView record, ByteView payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), XXH3_64bits(record.data(), record.size()));
}

}  // namespace

void FrameStream::send(ByteView record, ByteView payload) {
  const Budget::Lease turn = turn_.take();
  const size_t piece = max_bytes_ / 8;
  for (; joinsFrames() && record.size() > piece; record.remove_prefix(piece))
    sendOne(kGoesOn, record.substr(0, piece), {});
  sendOne(kVersion, record, payload);
}

Frame FrameStream::receive() {
  Frame frame;
  while (!receiveOne(frame)) continue;
  return frame;
}

void FrameStream::sendOne(uint8_t version, ByteView record, ByteView payload) {
  if (record.size() + payload.size() > max_bytes_) {
    fail(Fault::kFailed, "a frame of {} bytes is over the limit of {}", record.size() + payload.size(), max_bytes_);
  }
  Bytes head;
  Encoder out(head);
  out.byte(version);
  out.fixed32(record.size());
  out.fixed32(payload.size());
  out.fixed64(checksum(record, payload));
  out.raw(record);
  stream_.write(head);
  if (!payload.empty()) stream_.write(payload);
}

bool FrameStream::receiveOne(Frame& frame) {
  std::array<char, kHeaderBytes> header{};
  stream_.readExactly(header.data(), header.size());
  Decoder in({header.data(), header.size()});
  const uint8_t version = in.byte();
  if (version != kVersion && (version != kGoesOn || !joinsFrames())) {
    fail(Fault::kDamaged, "a frame is garbled, or of the unknown version {}", version);
  }
  const size_t record_bytes = in.fixed32();
  const size_t payload_bytes = in.fixed32();
  if (record_bytes + payload_bytes > max_bytes_) {
    fail(Fault::kDamaged, "a frame of {} bytes is over the limit of {}", record_bytes + payload_bytes, max_bytes_);
  }
  Bytes record;
  resizeUninitialized(record, record_bytes);
  resizeUninitialized(frame.payload, payload_bytes);
  stream_.readExactly(record.data(), record_bytes);
  stream_.readExactly(frame.payload.data(), payload_bytes);
  if (in.fixed64() != checksum(record, frame.payload)) fail(Fault::kDamaged, "a frame fails its checksum");
  if (frame.record.empty()) {
    frame.record = std::move(record);
  } else {
    frame.record += record;
  }
  return version == kVersion;
}

}  // namespace sheaf
