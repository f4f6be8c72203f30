#pragma once

// A network inside one process, for tests on the virtual clock.

#include <map>
#include <random>

#include "base/error.h"
#include "base/fiber.h"
#include "base/network.h"

namespace sheaf {

class MemoryNetwork : public Network {
 public:
  explicit MemoryNetwork(uint64_t seed = 0) : random(seed) {}

  // Like socketpair().
  std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> makeStreams() {
    const auto forth = std::make_shared<Pipe>();
    const auto back = std::make_shared<Pipe>();
    return {std::make_unique<PipeStream>(*this, forth, back), std::make_unique<PipeStream>(*this, back, forth)};
  }

  std::unique_ptr<Listener> listen(const std::string& address) override {
    const size_t colon = address.rfind(':');
    const auto wanted = static_cast<uint16_t>(std::stoul(address.substr(colon + 1)));
    return std::make_unique<Port>(*this, address.substr(0, colon), wanted == 0 ? ++last_port_ : wanted);
  }

  std::unique_ptr<Stream> connect(const std::string& address) override {
    const auto port = ports_.find(address);
    if (port == ports_.end()) fail(Fault::kUnavailable, "connection refused");
    auto [theirs, ours] = makeStreams();
    port->second->waiting.push_back(std::move(theirs));
    port->second->knocked.notifyOne();
    return std::move(ours);
  }

  // Bytes take up to this long, and a write breaks its connection with this chance.
  Duration jitter = 0ns;
  double break_chance = 0;
  std::mt19937_64 random;

 private:
  struct Pipe {
    Bytes bytes;
    bool closed = false;
    Signal changed;

    void close() {
      closed = true;
      changed.notifyAll();
    }
  };

  class PipeStream : public Stream {
   public:
    PipeStream(MemoryNetwork& network, std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out)
        : network_(network), in_(std::move(in)), out_(std::move(out)) {}
    ~PipeStream() override { out_->close(); }

    size_t read(char* out, size_t capacity) override {
      in_->changed.await([this] { return !in_->bytes.empty() || in_->closed; });
      if (network_.jitter > 0ns) sleepFor(Duration(network_.random() % network_.jitter.count()));
      const size_t size = in_->bytes.copy(out, capacity);
      in_->bytes.erase(0, size);
      return size;
    }

    void write(ByteView bytes) override {
      const bool breaks = std::bernoulli_distribution(network_.break_chance)(network_.random);
      if (!out_->closed) out_->bytes += breaks ? bytes.substr(0, network_.random() % (bytes.size() + 1)) : bytes;
      out_->changed.notifyAll();
      if (breaks) out_->close();
      if (out_->closed) fail(Fault::kUnavailable, "connection reset");
    }

   private:
    MemoryNetwork& network_;
    std::shared_ptr<Pipe> in_;
    std::shared_ptr<Pipe> out_;
  };

  class Port : public Listener {
   public:
    Port(MemoryNetwork& network, const std::string& host, uint16_t number)
        : network_(network),
          number_(number),
          place_(network.ports_.emplace(fmt::format("{}:{}", host, number), this).first) {}
    ~Port() override { network_.ports_.erase(place_); }

    std::unique_ptr<Stream> accept() override {
      knocked.await([this] { return !waiting.empty(); });
      auto stream = std::move(waiting.back());
      waiting.pop_back();
      return stream;
    }
    uint16_t port() const override { return number_; }

    std::vector<std::unique_ptr<Stream>> waiting;
    Signal knocked;

   private:
    MemoryNetwork& network_;
    uint16_t number_;
    std::map<std::string, Port*>::iterator place_;
  };

  std::map<std::string, Port*> ports_;
  uint16_t last_port_ = 0;
};

}  // namespace sheaf
