// simfs set

#include "simfs/cli/command.h"
#include "simfs/cli/options.h"
#include "simfs/client/channel.h"

namespace sheaf::simfs {
namespace {

struct Options {
  std::string url;
  std::vector<std::string> servers;
  SettingsOptions settings;
  std::vector<std::string> failed_files;
  std::vector<std::string> failed_directories;
  uint32_t stripe = 0;
  bool heal = false;
  bool stale_cookies = false;
  uint64_t lost_records = 0;
  bool drop_readers = false;
};

Id find(Client& client, const Bytes& path, FileType type) {
  Entry entry;
  if (const Errno error = client.resolve(path, entry)) failSystem(path, error);
  if (entry.type != type)
    fail(Fault::kUsage, "{} is not a {}", path, type == FileType::kRegular ? "file" : "directory");
  return entry.id;
}

template <typename Request>
void tell(Channel& channel, const Request& request) {
  if (const Errno error = channel.call(request)) failSystem("simfs server " + channel.address(), error);
}

int set(const Options& options) {
  const Url url = parseUrl(options.url);
  Client client(url.address);
  Settings faults;
  for (const std::string& path : options.failed_files) {
    faults.failed_files.push_back(find(client, url.path + "/" + path, FileType::kRegular));
  }
  for (const std::string& path : options.failed_directories) {
    const Id directory = find(client, url.path + "/" + path, FileType::kDirectory);
    if (options.stripe >= stripesOf(directory)) fail(Fault::kUsage, "{} has no stripe {}", path, options.stripe);
    faults.failed_stripes.push_back({directory, options.stripe});
  }
  for (const size_t server : chooseServers(client.cluster(), options.servers)) {
    Channel& channel = client.channel(server);
    const bool metadata = server < client.cluster().metadata_servers.size();
    Settings settings = channel.ask<Welcome>(Hello{}).settings;
    options.settings.applyTo(settings, metadata);
    if (options.heal) {
      settings.failed_files.clear();
      settings.failed_stripes.clear();
    }
    std::ranges::copy(faults.failed_files, std::back_inserter(settings.failed_files));
    std::ranges::copy(faults.failed_stripes, std::back_inserter(settings.failed_stripes));
    if (options.stale_cookies) ++settings.cookie_epoch;
    tell(channel, SetSettings{settings});
    if (!metadata) continue;
    if (options.lost_records > 0) tell(channel, LogRequest{.verb = LogRequest::kLoseTail, .to = options.lost_records});
    if (options.drop_readers) tell(channel, LogRequest{LogRequest::kDropReaders});
  }
  return 0;
}

const Command kCommand("set", "Change a running cluster's speed, or give it a bad day", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.add_option("url", options->url, "simfs://host:port/path")->required();
  app.add_option("--server", options->servers, "Only these servers, such as mds1 or oss0")->delimiter(',');
  app.add_option("--fail-file", options->failed_files, "Reading this file, below the URL, gives an I/O error");
  app.add_option("--fail-directory", options->failed_directories, "So does one stripe of this directory");
  app.add_option("--stripe", options->stripe, "Which stripe that is")->capture_default_str();
  app.add_flag("--heal", options->heal, "End all I/O errors");
  app.add_flag("--stale-cookies", options->stale_cookies, "Make the opaque cookies handed out so far stale");
  app.add_option("--lose-log-tail", options->lost_records, "Each log forgets this many of its last records");
  app.add_flag("--drop-readers", options->drop_readers, "Each log forgets its registrations");
  options->settings.define(app);
  return [options] { return set(*options); };
});

}  // namespace
}  // namespace sheaf::simfs
