#pragma once

#include <deque>

#include "simfs/client/client.h"
#include "simfs/client/protocol.h"

namespace sheaf::simfs {

// One request. Its channel owns it, and uses it again once it is answered.
struct alignas(64) Call {
  static constexpr size_t kInlineBytes = 64;

  Batch* batch = nullptr;  // null once nobody waits for it
  Batch::Reader reader = nullptr;
  void* result = nullptr;
  uint32_t refusals = 0;
  Instant first_refused;
  boost::container::small_vector<char, kInlineBytes> message;
};

struct Traffic {
  Bytes message;  // the one that is being put together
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
  uint64_t requests() const { return first_number_ + window_.size(); }
  void limit(double requests_per_second) { requests_per_second_ = requests_per_second; }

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

  // The request's body is appended to the message in between.
  Bytes& begin(Op op);
  Call& submit(Op op);

  void run();
  void converse();
  void greet(Stream& stream, MessageReader& reader) const;
  void sendRequests(Stream& stream);
  void gather();
  size_t pace();
  void receiveReplies(MessageReader& reader);
  void prefetchAfter(size_t index) const;
  void watch();
  void repeatLater(size_t index);
  void finish(size_t index, Errno error, const std::exception_ptr& failure = nullptr);
  std::exception_ptr outage(std::string_view cause) const;

  Peer peer_;
  ClientOptions options_;
  std::shared_ptr<Traffic> traffic_;
  uint64_t identity_ = randomNumber();
  std::deque<Call> calls_;
  std::vector<Call*> spare_;
  // Every request from the oldest that has no answer, by number; null where there is one.
  std::deque<Call*> window_;
  uint64_t first_number_ = 0;
  std::deque<uint64_t> unsent_;
  size_t in_flight_ = 0;
  uint64_t replies_ = 0;
  bool gave_up_waiting_ = false;
  double requests_per_second_ = 0;
  Instant paced_until_;
  Signal work_;
  Signal sent_;
  Group repeats_;
  Group fibers_;
};

template <typename Request>
void Batch::send(Channel& channel, const Request& request, Reader reader, void* result) {
  Encoder(channel.begin(Request::kOp)).put(request);
  Call& call = channel.submit(Request::kOp);
  call.batch = this;
  call.reader = reader;
  call.result = result;
  sent_.push_back(&call);
  ++waiting_;
}

}  // namespace sheaf::simfs
