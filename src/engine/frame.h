#pragma once

// Frames on a stream: a version, two lengths and a checksum, then a record and a payload.

#include "base/budget.h"
#include "base/network.h"

namespace sheaf {

constexpr size_t kMaxFrameBytes = 128 * kMiB;

struct Frame {
  Bytes record;
  Bytes payload;
};

// One fiber receives; any number may send.
class FrameStream {
 public:
  explicit FrameStream(Stream& stream, size_t max_bytes = kMaxFrameBytes) : stream_(stream), max_bytes_(max_bytes) {}

  // With the default limit, a longer record goes in several frames. A lower limit is for a peer that is not trusted.
  void send(ByteView record, ByteView payload = {});
  // A whole frame or none: throws Error(kUnavailable) at the end of the stream, and kDamaged for a
  // frame that is garbled, oversized or of another version.
  Frame receive();

 private:
  void sendOne(uint8_t version, ByteView record, ByteView payload);
  // False if the record goes on in the next frame.
  bool receiveOne(Frame& frame);
  bool joinsFrames() const { return max_bytes_ == kMaxFrameBytes; }

  Stream& stream_;
  size_t max_bytes_;
  Budget turn_{1};
};

}  // namespace sheaf
