#include "simfs/virtual_cluster.h"

#include "base/driver.h"

namespace sheaf::simfs {

void VirtualCluster::run(const Shape& shape, const std::function<void(VirtualCluster&)>& body) {
  runFibers(*makeVirtualDriver(shape.seed), [&] {
    VirtualCluster cluster(shape);
    body(cluster);
  });
}

VirtualCluster::VirtualCluster(const Shape& shape) : MemoryNetwork(shape.seed), generator(shape) {
  cluster_ = {.filesystem = 7, .root = generator.root()};
  for (uint32_t i = 0; i < shape.metadata_servers; ++i) cluster_.metadata_servers.push_back(fmt::format("mds{}:1", i));
  for (uint32_t i = 0; i < shape.data_servers; ++i) cluster_.data_servers.push_back(fmt::format("oss{}:1", i));
  for (uint32_t server = 0; server < shape.metadata_servers + shape.data_servers; ++server) {
    state(server).create({cluster_, shape, server, defaultSettings(shape, server)});
    start(server);
  }
  client = newClient();
}

void VirtualCluster::start(size_t server) {
  running_[server].emplace().spawn([this, server] {
    const Config config = *state(server).config();
    const auto listener = listen(serverAddress(cluster_, server));
    const bool metadata = server < cluster_.metadata_servers.size();
    try {
      (metadata ? makeMetadataServer(state(server), config, *this) : makeDataServer(state(server), config))
          ->run(*listener);
    } catch (const std::exception& error) {
      ADD_FAILURE() << "server " << server << " died: " << error.what();
    }
  });
  yield();
}

void VirtualCluster::cutPower(size_t server) {
  Channel channel({serverAddress(cluster_, server)}, {.network = this});
  uint64_t& durable = durable_[server];
  durable = std::max(durable, channel.ask<SyncState>(Plain<Op::kSync>{0}).durable);
  kill(server);
  std::filesystem::resize_file(journal(server), durable);
  start(server);
}

std::unique_ptr<Client> VirtualCluster::newClient(Duration patience) {
  return std::make_unique<Client>(cluster_.metadata_servers[0], ClientOptions{patience, this});
}

void VirtualCluster::set(const std::function<void(Settings&)>& change) {
  for (size_t server = 0; server < client->serverCount(); ++server) {
    Settings settings = client->channel(server).ask<Welcome>(Hello{}).settings;
    change(settings);
    ASSERT_EQ(client->channel(server).call(SetSettings{settings}), 0);
  }
}

std::map<Bytes, Entry> listAll(Client& client, Id directory, size_t most) {
  std::map<Bytes, Entry> names;
  Page page;
  for (uint64_t cookie = 0; cookie != kEndCookie; cookie = page.resume) {
    EXPECT_EQ(client.list(directory, cookie, most, page), 0);
    for (const ListedEntry& listed : page.entries) EXPECT_TRUE(names.emplace(listed.name, listed.entry).second);
  }
  return names;
}

Id make(Client& client, Id directory, ByteView name, FileType type, const Layout& layout) {
  File made;
  EXPECT_EQ(client.create(directory, name, {.type = type, .mode = 0644, .layout = layout}, false, Access::kRead, made),
            0);
  return made.id;
}

}  // namespace sheaf::simfs
