#include "posix/round_trips.h"

#include <absl/strings/str_replace.h>
#include <sys/ioctl.h>

#include <charconv>
#include <fstream>
#include <sstream>

#include "model/simfs_counters.h"
#include "posix/volume.h"

namespace sheaf::posix {
namespace {

constexpr size_t kMostLustreServers = 256;
constexpr size_t kMostSequences = 1 << 16;
// LL_IOC_FID2MDTIDX. The client answers from its own table of sequences.
constexpr unsigned long kGetServerOfFid = _IOWR('f', 248, char[16]);

void add(RoundTrips& sum, const RoundTrips& more) {
  sum.count += more.count;
  sum.time += more.time;
}

// req_waittime   5021 samples [usecs] 61 48210 1290377 4871266501
RoundTrips readWaits(const std::filesystem::path& stats) {
  std::ifstream file(stats);
  for (std::string word; file >> word && word != "req_waittime";) continue;
  uint64_t count = 0;
  int64_t sum = 0;
  std::string skipped;
  return file >> count >> skipped >> skipped >> skipped >> skipped >> sum ? RoundTrips{count, sum * 1us} : RoundTrips();
}

}  // namespace

MountServers::MountServers(Mount mount, const std::filesystem::path& system)
    : mount_(std::move(mount)), system_(system) {
  if (mount_.type == "lustre") findLustreStats();
  if (mount_.type == "fuse.simfs") count_ = std::max<size_t>(readSimfs().metadata.size(), 1);
}

// A device is mgs@tcp:/NAME[/subdirectory], and a folder NAME-MDT0000-mdc-INSTANCE. Those in debugfs are root's.
void MountServers::findLustreStats() {
  const size_t colon = mount_.device.rfind(":/");
  if (colon == std::string::npos) return;
  const std::string path = mount_.device.substr(colon + 2);
  const std::string name = path.substr(0, path.find('/'));
  for (const auto& [client, target] : {std::pair("mdc", "-MDT"), std::pair("osc", "-OST")}) {
    const std::string prefix = name + target;
    const size_t before = stats_.size();
    for (const char* top : {"sys/kernel/debug/lustre", "proc/fs/lustre"}) {
      if (stats_.size() > before) break;
      std::error_code error;
      for (const auto& entry : std::filesystem::directory_iterator(system_ / top / client, error)) {
        const std::string folder = entry.path().filename();
        if (!folder.starts_with(prefix) || !std::ifstream(entry.path() / "stats")) continue;
        size_t index = 0;
        std::from_chars(folder.data() + prefix.size(), folder.data() + folder.size(), index, 16);
        const bool is_metadata = client == std::string_view("mdc");
        stats_.push_back(
            {entry.path() / "stats", is_metadata ? std::optional(index % kMostLustreServers) : std::nullopt});
        count_ = std::max(count_, stats_.back().index.value_or(0) + 1);
      }
    }
  }
}

ClientCounters MountServers::readLustre() const {
  ClientCounters counters{std::vector<RoundTrips>(count_)};
  for (const Stats& each : stats_)
    add(each.index ? counters.metadata[*each.index] : counters.data, readWaits(each.path));
  return counters;
}

// device host:/export mounted on /mnt with fstype nfs4 statvers=1.1
//      GETATTR: 12 12 0 2280 2880 1 7 9 0
// The numbers are requests, transmissions, timeouts, bytes each way, and milliseconds in the client's queue, on the
// round trip and in all.
ClientCounters MountServers::readNfs() const {
  const std::string point =
      absl::StrReplaceAll(mount_.point, {{" ", "\\040"}, {"\t", "\\011"}, {"\n", "\\012"}, {"\\", "\\134"}});
  const std::string heading = " mounted on " + point + " with fstype nfs";
  ClientCounters counters;
  std::ifstream file(system_ / "proc/self/mountstats");
  bool is_own = false;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("device ")) {
      is_own = line.find(heading) != std::string::npos;
      if (is_own) counters = {std::vector<RoundTrips>(1)};
    }
    if (!is_own) continue;
    std::istringstream fields(line);
    std::string name;
    std::array<int64_t, 7> numbers{};
    fields >> name;
    for (int64_t& number : numbers) fields >> number;
    if (!fields || std::isupper(name.front()) == 0) continue;
    const bool is_data = name.starts_with("READ:") || name == "READ_PLUS:" || name == "WRITE:" || name == "COMMIT:";
    add(is_data ? counters.data : counters.metadata[0], {static_cast<uint64_t>(numbers[0]), numbers[6] * 1ms});
  }
  return counters;
}

ClientCounters MountServers::readSimfs() const {
  SimfsCounters file;
  std::ifstream in(SimfsCounters::pathOf(mount_.number));
  if (!in.read(reinterpret_cast<char*>(&file), sizeof file)) return {};
  if (std::max(file.metadata_servers, file.data_servers) > SimfsCounters::kMostServers) return {};
  ClientCounters counters{std::vector<RoundTrips>(file.metadata_servers)};
  for (size_t i = 0; i < file.metadata_servers + file.data_servers; ++i) {
    const auto& [count, microseconds] = file.servers.at(i);
    add(i < file.metadata_servers ? counters.metadata[i] : counters.data,
        {count, static_cast<int64_t>(microseconds) * 1us});
  }
  return counters;
}

ClientCounters MountServers::readCounters() const {
  if (!stats_.empty()) return readLustre();
  if (mount_.type == "nfs" || mount_.type == "nfs4") return readNfs();
  return mount_.type == "fuse.simfs" ? readSimfs() : ClientCounters();
}

ClientCounters MountServers::readCountersAsOne() const {
  ClientCounters counters = readCounters();
  for (; counters.metadata.size() > 1; counters.metadata.pop_back())
    add(counters.metadata.front(), counters.metadata.back());
  return counters;
}

std::optional<size_t> MountServers::serverOf(ObjectId id) const {
  if (count_ == 1 || !id) return 0;
  if (stats_.empty()) return (inodeOf(id) >> SimfsCounters::kServerShift) % SimfsCounters::kMostServers % count_;
  const std::lock_guard lock(mutex_);
  const auto known = servers_.find(id.high);
  return known != servers_.end() ? std::optional(known->second) : std::nullopt;
}

void MountServers::learn(const Node& directory, ObjectId id) {
  struct {
    uint64_t sequence;
    uint32_t object;
    uint32_t version;
  } fid{id.high, static_cast<uint32_t>(id.low >> 32), 0};
  const int server = ::ioctl(directory.fd(), kGetServerOfFid, &fid);
  const std::lock_guard lock(mutex_);
  if (servers_.size() >= kMostSequences) servers_.clear();
  servers_[id.high] = std::max(server, 0) % count_;
}

}  // namespace sheaf::posix
