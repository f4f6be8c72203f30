// simfs mds, simfs oss

#include <sys/prctl.h>
#include <sys/resource.h>
#include <xxhash.h>

#include "simfs/cli/command.h"
#include "simfs/cli/options.h"
#include "simfs/server/server.h"

namespace sheaf::simfs {
namespace {

struct Options {
  bool metadata = false;
  std::string directory;
  uint32_t index = 0;
  Cluster cluster;
  std::string listen;
  ShapeOptions shape;
  SettingsOptions settings;
};

Config configure(const Options& options) {
  Config config{options.cluster};
  Cluster& cluster = config.cluster;
  if (cluster.metadata_servers.empty() || cluster.data_servers.empty()) {
    fail(Fault::kUsage, "{} holds no server yet, so --mds and --oss must list all servers' addresses",
         options.directory);
  }
  config.shape = options.shape.shape(cluster.metadata_servers.size(), cluster.data_servers.size());
  cluster.root = Generator(config.shape).root();
  // Servers that were told different things get different ids, and refuse to work together.
  const Bytes description = encode(config);
  cluster.filesystem = XXH3_64bits(description.data(), description.size()) | 1;
  config.server = findServer(cluster, fmt::format("{}{}", options.metadata ? "mds" : "oss", options.index));
  config.settings = defaultSettings(config.shape, config.server);
  options.settings.applyTo(config.settings, options.metadata);
  return config;
}

void tuneProcess() {
  std::filesystem::current_path("/");  // so that it keeps no mount busy
  // By default a timer may be 50 us late, which is a third of an operation.
  prctl(PR_SET_TIMERSLACK, 1);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

int serve(const Options& options) {
  const State state(std::filesystem::absolute(options.directory));
  if (!state.config()) {
    state.create(configure(options));
  } else if (!options.cluster.metadata_servers.empty() && encode(configure(options)) != encode(*state.config())) {
    fail(Fault::kUsage, "{} holds a server that was made with other options", options.directory);
  }
  const Config config = *state.config();
  const std::string name = serverName(config.cluster, config.server);
  if (options.metadata != (config.server < config.shape.metadata_servers)) {
    fail(Fault::kUsage, "{} holds {}, which is the other kind of server", options.directory, name);
  }
  const Descriptor lock = state.lock();
  tuneProcess();
  const std::string& address = serverAddress(config.cluster, config.server);
  const auto listener = tcpNetwork().listen(options.listen.empty() ? address : options.listen);
  fmt::print("{} of simfs://{} listens on {}\n", name, config.cluster.metadata_servers[0], address);
  std::fflush(stdout);
  (options.metadata ? makeMetadataServer(state, config, tcpNetwork()) : makeDataServer(state, config))->run(*listener);
  return 0;
}

template <bool metadata>
Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->metadata = metadata;
  app.footer("Give every server the same --mds, --oss and namespace. To start one again, its directory is enough.");
  app.add_option("directory", options->directory, "Where it keeps its state")->required();
  app.add_option("--index", options->index, "Which of its kind's addresses is its own, from 0");
  app.add_option("--mds", options->cluster.metadata_servers, "HOST:PORT of every metadata server")->delimiter(',');
  app.add_option("--oss", options->cluster.data_servers, "HOST:PORT of every data server")->delimiter(',');
  app.add_option("--listen", options->listen, "HOST:PORT to listen on, if not its own address");
  options->shape.define(app);
  options->settings.define(app);
  return [options] { return serve(*options); };
}

const Command kMds("mds", "Run one metadata server", define<true>);
const Command kOss("oss", "Run one data server", define<false>);

}  // namespace
}  // namespace sheaf::simfs
