#pragma once

#include "simfs/server/config.h"

namespace sheaf::simfs {

// The servers that `simfs up` runs on this machine, each with its state in a folder of one directory.
class LocalCluster {
 public:
  static bool exists(const std::filesystem::path& directory) { return State(directory / "mds0").config().has_value(); }

  // Throws Error(kNotFound) unless it exists.
  explicit LocalCluster(const std::filesystem::path& directory);

  const Config& config() const { return config_; }
  std::string url() const { return "simfs://" + config_.cluster.metadata_servers[0]; }
  // By names such as mds1. No names are all servers.
  std::vector<size_t> choose(const std::vector<std::string>& names) const {
    return chooseServers(config_.cluster, names);
  }

  // Starts those that are not running, and waits until all of them serve.
  void start(const std::vector<size_t>& servers) const;
  // Kills them, which loses nothing, and waits until they have gone.
  void stop(const std::vector<size_t>& servers) const;

 private:
  State state(size_t server) const { return State(directory_ / serverName(config_.cluster, server)); }
  pid_t launch(size_t server) const;
  void awaitServing(size_t server, pid_t child) const;

  std::filesystem::path directory_;
  Config config_;
};

}  // namespace sheaf::simfs
