#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/descriptor.h"
#include "simfs/client/settings.h"
#include "simfs/generator/generator.h"

namespace sheaf::simfs {

// What a server is told once, when its state directory is made.
struct Config {
  Cluster cluster;
  Shape shape;
  uint32_t server = 0;  // counting metadata servers first
  Settings settings;    // until they are changed
};

Settings defaultSettings(const Shape& shape, uint32_t server);
// "mds0", "oss3".
std::string serverName(const Cluster& cluster, size_t server);
const std::string& serverAddress(const Cluster& cluster, size_t server);
// Throws Error(kUsage) for a name that the cluster does not have.
size_t findServer(const Cluster& cluster, std::string_view name);
// No names are all servers.
std::vector<size_t> chooseServers(const Cluster& cluster, const std::vector<std::string>& names);

// One server's state directory.
class State {
 public:
  explicit State(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }
  std::optional<Config> config() const;
  void create(const Config& config) const;
  // Makes the directory and its configuration safe against a loss of power. It blocks.
  void sync() const;

  // Keeps other servers out for as long as the result lives. Throws if one is running.
  [[nodiscard]] Descriptor lock() const;
  // The process that has the lock.
  std::optional<pid_t> owner() const;

 private:
  std::filesystem::path path_;
};

}  // namespace sheaf::simfs
