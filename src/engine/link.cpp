#include "engine/link.h"

#include "engine/timing.h"

namespace sheaf {
namespace {

constexpr size_t kMaxMessageBytes = 8 * kMiB;
constexpr size_t kNonceBytes = 16;
constexpr size_t kMaxConnections = 8192;

Bytes numbered(Bytes context, uint64_t number) {
  Encoder(context).fixed64(number);
  return context;
}

void expectAnswer(const std::function<void()>& receive) {
  try {
    if (!within(kLinkSilence, receive)) fail(Fault::kUnavailable, "no answer");
  } catch (const Error& error) {
    fail(Fault::kUnavailable, "the link between jobs broke: {}", error.what());
  }
}

}  // namespace

Link::Link(std::unique_ptr<Stream> stream, Sealer& sealer, const std::string& run, bool is_lead)
    : stream_(std::move(stream)), frames_(*stream_, kMaxMessageBytes), sealer_(sealer) {
  const Bytes ours = randomBytes(kNonceBytes);
  Bytes theirs(kNonceBytes, '\0');
  stream_->write(ours);
  expectAnswer([&] { stream_->readExactly(theirs.data(), theirs.size()); });
  outbound_ = run + ours + theirs + (is_lead ? "lead" : "job");
  inbound_ = run + theirs + ours + (is_lead ? "job" : "lead");
}

void Link::send(ByteView message) { frames_.send(sealer_.seal(numbered(outbound_, sent_++), message)); }

Bytes Link::receive() {
  Bytes message;
  expectAnswer([&] {
    const Frame frame = frames_.receive();
    message = sealer_.open(numbered(inbound_, received_++), frame.record);
  });
  return message;
}

void serveLinks(Listener& listener, Sealer& sealer, const std::string& run, const std::function<void(Link&)>& converse,
                const std::function<void()>& broken) {
  Group connections;
  while (true) {
    auto stream = std::make_shared<std::unique_ptr<Stream>>(listener.accept());
    if (connections.size() >= kMaxConnections) continue;
    connections.spawn([&, stream] {
      try {
        Link link(std::move(*stream), sealer, run, true);
        converse(link);
      } catch (const Error&) {
        broken();
      }
    });
  }
}

MasterKey linkKey(const Sealer& repository) { return repository.derive("links between jobs"); }

}  // namespace sheaf
