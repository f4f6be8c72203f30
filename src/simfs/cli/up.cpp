// simfs up, simfs down, simfs restart

#include "base/retry.h"
#include "simfs/cli/command.h"
#include "simfs/cli/local_cluster.h"
#include "simfs/cli/options.h"
#include "simfs/client/protocol.h"

namespace sheaf::simfs {
namespace {

// Below the ports that the kernel gives to connections, so that a stopped server's stays free.
constexpr uint64_t kFirstPort = 10'000;
constexpr uint64_t kPorts = 22'000;
constexpr int kPortTries = 100;

struct UpOptions {
  std::string directory;
  std::optional<uint32_t> metadata_servers;
  std::optional<uint32_t> data_servers;
  std::string host = "127.0.0.1";
  ShapeOptions shape;
  SettingsOptions settings;
};

std::vector<std::string> freeAddresses(const std::string& host, size_t count,
                                       std::vector<std::unique_ptr<Listener>>& held) {
  std::vector<std::string> addresses;
  for (int failures = 0; addresses.size() < count;) {
    const std::string address = fmt::format("{}:{}", host, kFirstPort + randomNumber() % kPorts);
    try {
      held.push_back(tcpNetwork().listen(address));
      addresses.push_back(address);
    } catch (const Error&) {
      if (++failures == kPortTries) throw;
    }
  }
  return addresses;
}

Shape chosenShape(const UpOptions& options, uint32_t metadata_servers, uint32_t data_servers) {
  return options.shape.shape(options.metadata_servers.value_or(metadata_servers),
                             options.data_servers.value_or(data_servers));
}

void create(const UpOptions& options) {
  Config config{.shape = chosenShape(options, 4, 4)};
  std::vector<std::unique_ptr<Listener>> held;
  config.cluster = {randomNumber() | 1, Generator(config.shape).root(),
                    freeAddresses(options.host, config.shape.metadata_servers, held),
                    freeAddresses(options.host, config.shape.data_servers, held)};
  // Last comes mds0, by which a cluster is known to exist.
  for (config.server = held.size(); config.server-- > 0;) {
    config.settings = defaultSettings(config.shape, config.server);
    options.settings.applyTo(config.settings, config.server < config.shape.metadata_servers);
    State(std::filesystem::path(options.directory) / serverName(config.cluster, config.server)).create(config);
  }
}

void refuseOtherOptions(const UpOptions& options, const Config& config) {
  const Shape& shape = config.shape;
  const Shape chosen = chosenShape(options, shape.metadata_servers, shape.data_servers);
  const bool same_servers =
      chosen.metadata_servers == shape.metadata_servers && chosen.data_servers == shape.data_servers;
  const auto keeps_settings = [&](const char* server) {
    const Config first = State(std::filesystem::path(options.directory) / server).config().value_or(config);
    Settings settings = first.settings;
    options.settings.applyTo(settings, first.server == 0);
    return encode(settings) == encode(first.settings);
  };
  if (!same_servers || (options.shape.given() && chosen != shape) || !keeps_settings("mds0") ||
      !keeps_settings("oss0")) {
    fail(Fault::kUsage, "{} holds a cluster that was made with other options: start it with none, or remove it",
         options.directory);
  }
}

int up(const UpOptions& options) {
  const bool is_new = !LocalCluster::exists(options.directory);
  if (is_new) create(options);
  const LocalCluster cluster(options.directory);
  if (!is_new) refuseOtherOptions(options, cluster.config());
  std::exception_ptr failure;
  try {
    cluster.start(cluster.choose({}));
  } catch (const Error&) {
    failure = std::current_exception();
  }
  if (failure && is_new) cluster.stop(cluster.choose({}));
  if (failure) std::rethrow_exception(failure);
  const Shape& shape = cluster.config().shape;
  fmt::print("{} metadata and {} data servers; started with {} files in {} directories\n{}\n", shape.metadata_servers,
             shape.data_servers, shape.files, Generator(shape).directories(), cluster.url());
  return 0;
}

const Command kUp(
    "up", "Start a cluster on this machine, or those of its servers that are down", [](CLI::App& app) -> Action {
      auto options = std::make_shared<UpOptions>();
      const CLI::Range servers(1U, kMaxServers);
      app.add_option("directory", options->directory, "Where it keeps its state")->required();
      app.add_option("--mds", options->metadata_servers, "How many metadata servers (default: 4)")->check(servers);
      app.add_option("--oss", options->data_servers, "How many data servers (default: 4)")->check(servers);
      app.add_option("--host", options->host, "The address to listen on")->capture_default_str();
      options->shape.define(app);
      options->settings.define(app);
      return [options] { return up(*options); };
    });

template <bool again>
Action defineStop(CLI::App& app) {
  auto directory = std::make_shared<std::string>();
  auto names = std::make_shared<std::vector<std::string>>();
  app.add_option("directory", *directory, "As given to up")->required();
  app.add_option("servers", *names, "Only these, such as mds1 or oss0");
  return [directory, names] {
    const LocalCluster cluster(*directory);
    cluster.stop(cluster.choose(*names));
    if (again) cluster.start(cluster.choose(*names));
    return 0;
  };
}

const Command kDown("down", "Kill a cluster's servers; its state stays", defineStop<false>);
const Command kRestart("restart", "Kill a cluster's servers and start them again", defineStop<true>);

}  // namespace
}  // namespace sheaf::simfs
