#include "simfs/virtual_cluster.h"

#include "base/driver.h"

namespace sheaf::simfs {
namespace {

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
  PipeStream(VirtualCluster& cluster, std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out)
      : cluster_(cluster), in_(std::move(in)), out_(std::move(out)) {}
  ~PipeStream() override { out_->close(); }

  size_t read(char* out, size_t capacity) override {
    in_->changed.await([this] { return !in_->bytes.empty() || in_->closed; });
    if (cluster_.jitter > 0ns) sleepFor(Duration(cluster_.random() % cluster_.jitter.count()));
    const size_t size = in_->bytes.copy(out, capacity);
    in_->bytes.erase(0, size);
    return size;
  }

  void write(ByteView bytes) override {
    const bool breaks = std::bernoulli_distribution(cluster_.break_chance)(cluster_.random);
    if (!out_->closed) out_->bytes += breaks ? bytes.substr(0, cluster_.random() % (bytes.size() + 1)) : bytes;
    out_->changed.notifyAll();
    if (breaks) out_->close();
    if (out_->closed) fail(Fault::kUnavailable, "connection reset");
  }

 private:
  VirtualCluster& cluster_;
  std::shared_ptr<Pipe> in_;
  std::shared_ptr<Pipe> out_;
};

}  // namespace

class VirtualCluster::Port : public Listener {
 public:
  Port(VirtualCluster& cluster, const std::string& address)
      : cluster_(cluster), place_(cluster.ports_.emplace(address, this).first) {}
  ~Port() override { cluster_.ports_.erase(place_); }

  std::unique_ptr<Stream> accept() override {
    knocked.await([this] { return !waiting.empty(); });
    auto stream = std::move(waiting.back());
    waiting.pop_back();
    return stream;
  }
  uint16_t port() const override { return 1; }

  std::vector<std::unique_ptr<Stream>> waiting;
  Signal knocked;

 private:
  VirtualCluster& cluster_;
  std::map<std::string, Port*>::iterator place_;
};

void VirtualCluster::run(const Shape& shape, const std::function<void(VirtualCluster&)>& body) {
  runFibers(*makeVirtualDriver(shape.seed), [&] {
    VirtualCluster cluster(shape);
    body(cluster);
  });
}

VirtualCluster::VirtualCluster(const Shape& shape) : random(shape.seed), generator(shape) {
  cluster_ = {.filesystem = 7, .root = generator.root()};
  for (uint32_t i = 0; i < shape.metadata_servers; ++i) cluster_.metadata_servers.push_back(fmt::format("mds:{}", i));
  for (uint32_t i = 0; i < shape.data_servers; ++i) cluster_.data_servers.push_back(fmt::format("oss:{}", i));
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

std::unique_ptr<Listener> VirtualCluster::listen(const std::string& address) {
  return std::make_unique<Port>(*this, address);
}

std::unique_ptr<Stream> VirtualCluster::connect(const std::string& address) {
  const auto port = ports_.find(address);
  if (port == ports_.end()) fail(Fault::kUnavailable, "connection refused");
  const auto forth = std::make_shared<Pipe>();
  const auto back = std::make_shared<Pipe>();
  port->second->waiting.push_back(std::make_unique<PipeStream>(*this, forth, back));
  port->second->knocked.notifyOne();
  return std::make_unique<PipeStream>(*this, back, forth);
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
