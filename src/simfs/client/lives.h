#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

namespace sheaf::simfs {

// A server begins another life when it may have lost changes that it had answered, as by a loss of power.
struct ServerLife {
  uint32_t server = 0;
  uint64_t life = 0;
};

// The servers that have worked for some clients, which may be on several threads.
class Lives {
 public:
  void note(ServerLife seen) {
    const std::scoped_lock lock(mutex_);
    uint64_t& known = lives_.try_emplace(seen.server, seen.life).first->second;
    if (known != seen.life) ++ended_;
    known = seen.life;
  }

  std::vector<uint32_t> servers() const {
    const std::scoped_lock lock(mutex_);
    std::vector<uint32_t> servers;
    servers.reserve(lives_.size());
    for (const auto& [server, life] : lives_) servers.push_back(server);
    return servers;
  }

  // It grows whenever one of them is found in another life.
  uint64_t ended() const { return ended_; }

 private:
  mutable std::mutex mutex_;
  std::map<uint32_t, uint64_t> lives_;
  std::atomic<uint64_t> ended_ = 0;
};

}  // namespace sheaf::simfs
