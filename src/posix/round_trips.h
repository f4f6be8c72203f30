#pragma once

// What a network filesystem's client tells of its servers: which one has an object, and how long each takes to answer.

#include <filesystem>
#include <map>
#include <mutex>

#include "base/throttle.h"
#include "posix/mounts.h"

namespace sheaf::posix {

class MountServers {
 public:
  // It asks nothing of the mount. `system` is where /proc and /sys lie.
  explicit MountServers(Mount mount, const std::filesystem::path& system = "/");

  // Of all processes that use the mount. Empty if it has none, or they cannot be read. It waits for no server.
  ClientCounters readCounters() const;
  // The same, as if there were one metadata server.
  ClientCounters readCountersAsOne() const;

  // The metadata servers that can be told apart; at least one.
  size_t count() const { return count_; }
  // Of an object on this mount. Nothing for as long as only learn() can tell.
  std::optional<size_t> serverOf(ObjectId id) const;
  // It blocks, and may come from any thread. `directory` is any open one of the mount.
  void learn(const Node& directory, ObjectId id);

 private:
  // One of Lustre's files `stats`, and the index of its server unless that is a data server.
  struct Stats {
    std::filesystem::path path;
    std::optional<size_t> index;
  };

  void findLustreStats();
  ClientCounters readLustre() const;
  ClientCounters readNfs() const;
  ClientCounters readSimfs() const;

  Mount mount_;
  std::filesystem::path system_;
  size_t count_ = 1;
  std::vector<Stats> stats_;
  mutable std::mutex mutex_;
  std::map<uint64_t, size_t> servers_;  // by the sequence of a FID
};

}  // namespace sheaf::posix
