#include "simfs/server/config.h"

#include <fcntl.h>

#include <fstream>
#include <set>

#include "base/codec.h"
#include "simfs/generator/mix.h"

namespace sheaf::simfs {
namespace {

constexpr int64_t kLargestSkewMs = 2000;
constexpr ByteView kConfigMagic = "simfs configuration 1\n";

}  // namespace

Settings defaultSettings(const Shape& shape, uint32_t server) {
  const auto skew = static_cast<int64_t>(below(mix(mix(shape.seed) + server + 1), 2 * kLargestSkewMs)) - kLargestSkewMs;
  if (server < shape.metadata_servers) return {kMetadataLatencyNs, kMetadataSlots, 0, skew};
  return {kDataLatencyNs, kDataSlots, kDataBytesPerSecond, skew};
}

std::string serverName(const Cluster& cluster, size_t server) {
  const size_t metadata = cluster.metadata_servers.size();
  return server < metadata ? fmt::format("mds{}", server) : fmt::format("oss{}", server - metadata);
}

const std::string& serverAddress(const Cluster& cluster, size_t server) {
  const size_t metadata = cluster.metadata_servers.size();
  return server < metadata ? cluster.metadata_servers.at(server) : cluster.data_servers.at(server - metadata);
}

size_t findServer(const Cluster& cluster, std::string_view name) {
  for (size_t server = 0; server < cluster.metadata_servers.size() + cluster.data_servers.size(); ++server) {
    if (serverName(cluster, server) == name) return server;
  }
  fail(Fault::kUsage, "there is no server '{}': the cluster has mds0 to mds{} and oss0 to oss{}", name,
       cluster.metadata_servers.size() - 1, cluster.data_servers.size() - 1);
}

std::vector<size_t> chooseServers(const Cluster& cluster, const std::vector<std::string>& names) {
  std::set<size_t> servers;
  for (const std::string& name : names) servers.insert(findServer(cluster, name));
  const size_t all = cluster.metadata_servers.size() + cluster.data_servers.size();
  for (size_t server = 0; names.empty() && server < all; ++server) servers.insert(server);
  return {servers.begin(), servers.end()};
}

std::optional<Config> State::config() const {
  std::ifstream file(path_ / "config", std::ios::binary);
  if (!file) return std::nullopt;
  const Bytes bytes(std::istreambuf_iterator<char>(file), {});
  if (!bytes.starts_with(kConfigMagic)) fail(Fault::kDamaged, "{} is not a simfs server's state", path_.string());
  return decode<Config>(ByteView(bytes).substr(kConfigMagic.size()));
}

void State::create(const Config& config) const {
  std::filesystem::create_directories(path_);
  std::ofstream file(path_ / "config.new", std::ios::binary);
  if (!(file << kConfigMagic << encode(config) << std::flush)) failSystem("cannot write to " + path_.string());
  std::filesystem::rename(path_ / "config.new", path_ / "config");
}

void State::sync() const {
  for (const auto& path : {path_ / "config", path_, path_ / ".."}) {
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || fsync(file.get()) != 0) failSystem("cannot sync " + path.string());
  }
}

Descriptor State::lock() const {
  Descriptor file(open((path_ / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!file) failSystem("cannot lock " + path_.string());
  flock whole{.l_type = F_WRLCK};
  if (fcntl(file.get(), F_SETLK, &whole) != 0) fail(Fault::kFailed, "a server is running in {}", path_.string());
  std::ofstream(path_ / "pid") << getpid() << '\n';
  return file;
}

std::optional<pid_t> State::owner() const {
  const Descriptor file(open((path_ / "lock").c_str(), O_RDONLY | O_CLOEXEC));
  flock whole{.l_type = F_WRLCK};
  if (!file || fcntl(file.get(), F_GETLK, &whole) != 0 || whole.l_type == F_UNLCK) return std::nullopt;
  return whole.l_pid;
}

}  // namespace sheaf::simfs
