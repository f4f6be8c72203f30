#include "simfs/mount/mount.h"

#include <filesystem>

#include "base/process.h"
#include "simfs/cli/command.h"
#include "simfs/cli/part_option.h"
#include "simfs/mount/counters.h"
#include "simfs/survey/crew.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

// Programs wait for a server that restarts, and get EIO from one that stays away.
constexpr Duration kPatience = 30s;

struct Options {
  std::string url;
  std::string directory;
  bool foreground = false;
  unsigned threads = std::clamp(usableCores() / 4, 1U, 8U);
};

int mount(const Options& options) {
  const Url url = parseUrl(options.url);
  Id root = 0;
  uint64_t holder = 0;
  Cluster cluster;
  runFibers([&] {
    root = resolveDirectory(url);
    holder = randomNumber() | 1;
    cluster = Client(url.address).cluster();
  });
  Nodes nodes(root, holder);
  const std::string point = std::filesystem::canonical(options.directory);
  FuseSession session(Mount::operations(), point, "subtype=simfs,noatime,fsname=simfs://" + url.address);
  const CountersFile counters(point, cluster);
  if (fuse_daemonize(options.foreground ? 1 : 0) != 0) failSystem("cannot go into the background");
  const auto lives = std::make_shared<Lives>();
  runOnThreads(options.threads, [&](unsigned) {
    Client client(url.address, {.patience = kPatience,
                                .attributes_in_one_life = true,
                                .note_round_trip = std::bind_front(&CountersFile::note, &counters),
                                .lives = lives});
    Mount handlers(client, nodes);
    session.serve(&handlers);
  });
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("url", options->url, "simfs://host:port/path")->required();
  app.add_option("directory", options->directory, "Where to mount it")->required()->check(CLI::ExistingDirectory);
  app.add_flag("-f,--foreground", options->foreground, "Stay until it is unmounted");
  addThreadsOption(app, options->threads);
  return [options] { return mount(*options); };
}

const Command kCommand("mount", "Mount the filesystem through FUSE; 'fusermount3 -u' ends it", define, true);

}  // namespace
}  // namespace sheaf::simfs
