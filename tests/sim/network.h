#pragma once

// Streams as TCP gives them: in order, in pieces of any size, held up by a partition, and broken
// without a word when the machine at the other end loses power.

#include "base/network.h"
#include "sim/world.h"

namespace sheaf::sim {

using StreamPair = std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>>;

StreamPair makeStreams(World& world, Node first, Node second);

// One for all machines; it acts for the calling process. A machine's host name is its number.
class SimNetwork final : public Network {
 public:
  explicit SimNetwork(World& world) : world_(world) {}

  std::unique_ptr<Listener> listen(const std::string& address) override;
  std::unique_ptr<Stream> connect(const std::string& address) override;

 private:
  class Port;

  World& world_;
  std::map<std::string, Port*> ports_;
};

}  // namespace sheaf::sim
