// Frames, and the messages that they carry between walker, daemon and lead.

#include "engine/link.h"
#include "engine/walker_messages.h"
#include "fuzz/fuzz.h"

namespace sheaf::fuzz {
namespace {

enum Reader : uint8_t { kStream, kWalkerMessage, kWalkerOrder, kJobStatus, kLeadOrder };
constexpr size_t kFrameLimit = 64 * kKiB;

struct Tape final : Stream {
  size_t read(char* out, size_t capacity) override {
    const size_t size = bytes.copy(out, std::min<size_t>(capacity, 100), position);
    position += size;
    return size;
  }
  void write(ByteView more) override { bytes += more; }

  Bytes bytes;
  size_t position = 0;
};

// The frames that are accepted must be exactly what a sender would have written.
void readStream(ByteView input) {
  Tape in;
  Tape out;
  in.bytes = input;
  FrameStream reader(in, kFrameLimit);
  FrameStream writer(out);
  tolerate(Fault::kUnavailable, [&] {
    while (true) {
      const Frame frame = reader.receive();
      writer.send(frame.record, frame.payload);
      SHEAF_ASSERT(input.starts_with(out.bytes));
    }
  });
}

}  // namespace

std::vector<Bytes> seeds() {
  const HeldTask held{3, {1, 1, "state"}};
  const Results results{{{0, {Segment{.object = "segments/a"}}}}, {{"files", 7}}};
  const Bytes message = encode(WalkerMessage{.report = Report{{1}, {held}, {3}, results}, .failure = Failure{}});
  Tape tape;
  FrameStream(tape).send(message, "payload");
  FrameStream(tape).send("");
  return {seedFor(kStream, tape.bytes), seedFor(kWalkerMessage, message),
          seedFor(kWalkerOrder, encode(WalkerOrder{.stage = "stage", .tasks = {held}})),
          seedFor(kJobStatus, encode(JobStatus{.job = "job", .committed = {ShardState{}}})),
          seedFor(kLeadOrder,
                  encode(LeadOrder{.slots = {{.assignment = Assignment{}}}, .ended = Run{}, .notices = {Notice{}}}))};
}

void read(uint8_t reader, ByteView input) {
  if (reader == kStream) readStream(input);
  if (reader == kWalkerMessage) readRecord<WalkerMessage>(input);
  if (reader == kWalkerOrder) readRecord<WalkerOrder>(input);
  if (reader == kJobStatus) readRecord<JobStatus>(input);
  if (reader == kLeadOrder) readRecord<LeadOrder>(input);
}

}  // namespace sheaf::fuzz
