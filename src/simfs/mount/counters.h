#pragma once

#include "base/time.h"
#include "model/simfs_counters.h"
#include "simfs/client/settings.h"

namespace sheaf::simfs {

// Keeps the file of a mount's round trips. If that cannot be made, the mount has none.
class CountersFile {
 public:
  CountersFile(const std::string& mount_point, const Cluster& cluster);
  CountersFile(const CountersFile&) = delete;
  ~CountersFile();

  // From any thread.
  void note(uint32_t server, Duration round_trip) const;

 private:
  std::string path_;
  SimfsCounters* counters_ = nullptr;
};

}  // namespace sheaf::simfs
