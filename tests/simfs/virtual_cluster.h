#pragma once

// Real simfs servers and clients in one process, on a clock that jumps.

#include <gtest/gtest.h>

#include <map>

#include "simfs/client/channel.h"
#include "simfs/server/server.h"
#include "store/fixtures.h"
#include "support/memory_network.h"

namespace sheaf::simfs {

class VirtualCluster : public MemoryNetwork {
 public:
  // Runs `body` as a fiber, with a cluster of this shape.
  static void run(const Shape& shape, const std::function<void(VirtualCluster&)>& body);

  explicit VirtualCluster(const Shape& shape);

  // As kill -9 does: what is not in the journal's file is lost.
  void kill(size_t server) { running_[server].reset(); }
  // It starts again with only what was synced.
  void cutPower(size_t server);
  // Kills it first if it is running.
  void start(size_t server);
  std::unique_ptr<Client> newClient(Duration patience = 5s);
  // Changes every server's settings.
  void set(const std::function<void(Settings&)>& change);
  std::filesystem::path journal(size_t server) const { return state(server).path() / "journal"; }

 private:
  State state(size_t server) const { return State(scratch_.path + "/" + serverName(cluster_, server)); }

  ScratchPath scratch_;
  Cluster cluster_;
  std::map<size_t, std::optional<Group>> running_;
  std::map<size_t, uint64_t> durable_;

 public:
  const Generator generator;
  std::unique_ptr<Client> client;
};

// Every name of a directory, in pages of `most`. It fails the test if a name comes twice.
std::map<Bytes, Entry> listAll(Client& client, Id directory, size_t most = 1000);
Id make(Client& client, Id directory, ByteView name, FileType type, const Layout& layout = {});

}  // namespace sheaf::simfs
