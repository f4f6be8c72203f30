#pragma once

// `simfs mount` counts its round trips as a Lustre client does in `req_waittime`: for each server, how many there were
// and how long they took in all. They lie in a file, which like Lustre's can be read while the mount hangs.

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <array>

namespace sheaf {

struct SimfsCounters {
  struct Server {
    uint64_t count = 0;
    uint64_t microseconds = 0;
  };
  // The bits of an inode number that tell its metadata server.
  static constexpr int kServerShift = 45;
  static constexpr size_t kMostServers = 256;

  uint64_t metadata_servers = 0;
  uint64_t data_servers = 0;
  std::array<Server, 2 * kMostServers> servers;  // the metadata servers first

  static std::string pathOf(uint64_t device) {
    return fmt::format("/dev/shm/simfs-round-trips-{}:{}", major(device), minor(device));
  }
};

}  // namespace sheaf
