#pragma once

#include <deque>
#include <map>

#include "simfs/client/client.h"
#include "simfs/client/protocol.h"

namespace sheaf::simfs {

// Counts of requests.
struct Traffic {
  uint64_t submitted = 0;
  size_t outstanding = 0;
};

// The requests of one client to one server, over however many connections it takes.
class Channel {
 public:
  // Whom to expect at the address. Filesystem 0 is anyone.
  struct Peer {
    std::string address;
    uint64_t filesystem = 0;
    uint32_t server = 0;
  };

  // The channels of one client share `traffic`.
  Channel(Peer peer, const ClientOptions& options, std::shared_ptr<Traffic> traffic = std::make_shared<Traffic>())
      : peer_(std::move(peer)), options_(options), traffic_(std::move(traffic)) {}

  const std::string& address() const { return peer_.address; }
  uint64_t requests() const { return end_; }
  void payFrom(Throttle& throttle, Meter meter) {
    throttle_ = &throttle;
    meter_ = meter;
  }
  void holdTo(Window& window) { window_ = &window; }
  // Asks on a connection of its own, where no queue, cap or window is in the way.
  bool isAlive() const;

  // Sends one request, and waits. `reply` must own its bytes.
  template <typename Request, typename Reply>
  Errno call(const Request& request, Reply& reply) {
    Batch batch;
    batch.send(*this, request, readReply<Reply>, &reply);
    return batch.wait();
  }
  template <typename Request>
  Errno call(const Request& request) {
    Batch batch;
    batch.send(*this, request);
    return batch.wait();
  }
  // For requests that have no reason to fail: throws if they do.
  template <typename Reply, typename Request>
  Reply ask(const Request& request) {
    Reply reply{};
    if (const Errno error = call(request, reply)) failSystem("simfs server " + address(), error);
    return reply;
  }

  template <typename Reply>
  static void readReply(ByteView reply, void* result) {
    Decoder(reply).get(*static_cast<Reply*>(result));
  }

 private:
  friend class Batch;

  struct Call {
    Batch* batch = nullptr;  // null once nobody waits for it
    Batch::Reader reader = nullptr;
    void* result = nullptr;
    uint64_t position = 0;  // of its message, among all bytes that were ever in `messages_`
    uint32_t size = 0;      // 0 once it is answered
    bool timed = false;     // it takes a slot of the server
    bool in_window = false;
    bool bound_to_lives = false;  // it fails once `ended_lives` is no longer their number
    uint32_t ended_lives = 0;
    Instant sent;
  };
  struct Refusals {
    Instant since = now();
    uint32_t count = 0;
  };

  // The request's body is appended to `messages_` in between.
  size_t begin(Op op);
  uint64_t submit(size_t start, Op op, Batch& batch, Batch::Reader reader, void* result);
  void forget(uint64_t number);
  Call& callAt(uint64_t number) { return calls_[number & (calls_.size() - 1)]; }
  size_t unsent() const { return due_again_.size() + (end_ - next_to_send_); }

  void run();
  void converse();
  // Returns the server's life, or 0 if it is of a release that does not tell.
  uint64_t greet(Stream& stream, MessageReader& reader) const;
  void soundWay() const;
  void failAll(const std::exception_ptr& failure);
  void refuseUntilAlive(const std::exception_ptr& failure);
  void sendRequests(Stream& stream);
  void gather();
  void receiveReplies(const Stream& stream, MessageReader& reader);
  void receiveInPlace(MessageReader& reader);
  // The number of the request that a reply answers.
  uint64_t numberOf(const Header& reply);
  void noteReply(uint64_t number, const Header& reply);
  void watch();
  void repeatLater(uint64_t number);
  void finish(uint64_t number, Errno error, const std::exception_ptr& failure = nullptr);
  void dropAnswered();
  std::exception_ptr outage(std::string_view cause) const;

  Peer peer_;
  ClientOptions options_;
  std::shared_ptr<Traffic> traffic_;
  uint64_t identity_ = randomNumber();
  // Requests are numbered. Those from the oldest without an answer on lie in a ring, and their
  // messages in one buffer, so that sending and answering pass through memory in order.
  std::vector<Call> calls_ = std::vector<Call>(16);
  uint64_t oldest_ = 0;
  uint64_t next_to_send_ = 0;
  uint64_t end_ = 0;
  Bytes messages_;
  uint64_t dropped_bytes_ = 0;
  std::map<uint64_t, Refusals> refused_;
  std::deque<uint64_t> due_again_;
  size_t in_flight_ = 0;
  uint64_t replies_ = 0;
  bool gave_up_waiting_ = false;
  Throttle* throttle_ = nullptr;
  Meter meter_ = 0;
  Window* window_ = nullptr;
  size_t in_window_ = 0;
  Instant sent_at_;
  Instant received_at_;  // by the kernel
  Instant heard_at_;
  std::optional<std::pair<uint64_t, Instant>> timed_;  // a request, and when it left
  Duration round_trip_{};                              // smoothed
  Signal work_;
  Signal sent_;
  Group repeats_;
  Group fibers_;
};

template <typename Request>
void Batch::send(Channel& channel, const Request& request, Reader reader, void* result) {
  const size_t start = channel.begin(Request::kOp);
  Encoder(channel.messages_).put(request);
  sent_.emplace_back(&channel, channel.submit(start, Request::kOp, *this, reader, result));
  ++waiting_;
}

}  // namespace sheaf::simfs
