#include "sim/network.h"

#include <deque>

namespace sheaf::sim {
namespace {

constexpr Duration kRetransmit = 200ms;

// One direction of a stream.
struct Pipe {
  struct Piece {
    Instant arrives;
    Bytes bytes;  // empty: the end
  };

  Node from = 0;
  Node to = 0;
  size_t capacity = 0;
  size_t held = 0;
  std::deque<Piece> pieces;
  bool refused = false;  // the reader has gone, and the writer can know
  Signal changed;
};

class SimStream final : public Stream {
 public:
  SimStream(World& world, std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out)
      : world_(world), in_(std::move(in)), out_(std::move(out)) {}

  ~SimStream() override {
    const SimProcess* process = SimProcess::current();
    if (process != nullptr && process->vanished()) {
      out_->pieces.resize(world_.below(out_->pieces.size() + 1));
      return;
    }
    send({});
    in_->refused = true;
    in_->changed.notifyAll();
  }

  size_t read(char* out, size_t capacity) override {
    while (true) {
      in_->changed.await([this] { return !in_->pieces.empty(); });
      if (in_->pieces.front().arrives > now()) {
        sleepFor(in_->pieces.front().arrives - now());
      } else if (!world_.reaches(in_->from, in_->to)) {
        sleepFor(kRetransmit);
      } else {
        break;
      }
    }
    Bytes& bytes = in_->pieces.front().bytes;
    const size_t size = bytes.copy(out, capacity);
    if (size > 0 && bytes.erase(0, size).empty()) in_->pieces.pop_front();
    in_->held -= size;
    in_->changed.notifyAll();
    return size;
  }

  void write(ByteView bytes) override {
    while (!bytes.empty()) {
      out_->changed.await([this] { return out_->held < out_->capacity || out_->refused; });
      SimProcess::current()->checkAlive();
      if (out_->refused) fail(Fault::kUnavailable, "connection reset");
      const ByteView piece = bytes.substr(0, out_->capacity - out_->held);
      send(piece);
      bytes.remove_prefix(piece.size());
    }
  }

 private:
  void send(ByteView bytes) {
    out_->pieces.push_back({now() + world_.latency(out_->from, out_->to), Bytes(bytes)});
    out_->held += bytes.size();
    out_->changed.notifyAll();
  }

  World& world_;
  std::shared_ptr<Pipe> in_;
  std::shared_ptr<Pipe> out_;
};

}  // namespace

StreamPair makeStreams(World& world, Node first, Node second) {
  // A small buffer between walker and daemon lets a kill fall inside a frame.
  const size_t capacity = first == second && world.chance(0.5) ? kKiB : 256 * kKiB;
  const auto forth = std::make_shared<Pipe>(first, second, capacity);
  const auto back = std::make_shared<Pipe>(second, first, capacity);
  return {std::make_unique<SimStream>(world, back, forth), std::make_unique<SimStream>(world, forth, back)};
}

class SimNetwork::Port final : public Listener {
 public:
  // The lowest free number, so that an old address soon leads to somebody else.
  Port(SimNetwork& network, Node machine) : network_(network), machine_(machine) {
    while (!network_.ports_.emplace(address(), this).second) ++number_;
  }
  ~Port() override { network_.ports_.erase(address()); }

  std::unique_ptr<Stream> accept() override {
    arrived_.await([this] { return !backlog_.empty(); });
    std::unique_ptr<Stream> stream = std::move(backlog_.front());
    backlog_.pop_front();
    return stream;
  }
  uint16_t port() const override { return number_; }

  void offer(std::unique_ptr<Stream> stream) {
    backlog_.push_back(std::move(stream));
    arrived_.notifyAll();
  }

 private:
  std::string address() const { return fmt::format("{}:{}", machine_, number_); }

  SimNetwork& network_;
  Node machine_;
  uint16_t number_ = 1;
  std::deque<std::unique_ptr<Stream>> backlog_;
  Signal arrived_;
};

std::unique_ptr<Listener> SimNetwork::listen(const std::string& /*address*/) {
  return std::make_unique<Port>(*this, SimProcess::current()->machine);
}

std::unique_ptr<Stream> SimNetwork::connect(const std::string& address) {
  const Node here = SimProcess::current()->machine;
  const Node there = std::stoi(address);
  sleepFor(world_.latency(here, there));
  while (!world_.reaches(here, there) || !world_.reaches(there, here) ||
         (here != there && world_.firewalled.contains(there)))
    sleepFor(kRetransmit);
  const auto port = ports_.find(address);
  if (port == ports_.end()) fail(Fault::kUnavailable, "connection refused");
  auto [near, far] = makeStreams(world_, here, there);
  port->second->offer(std::move(far));
  return std::move(near);
}

}  // namespace sheaf::sim
