#pragma once

// What tells mounts and disks apart. A recent kernel says each of these outright. For an older one, such as RHEL 8's,
// each has a second way (journal/older-kernels.md). None asks a server.

#include "posix/mounts.h"

namespace sheaf::posix {

// `status` is the node's.
bool isMountRoot(const Node& node, const Status& status);

// Of the node's mount, until the machine restarts. Nothing before Linux 6.8.
std::optional<uint64_t> uniqueMountId(const Node& node);

// The mount that shows at a path. It differs from every later one, also of the same disk. Before Linux 6.8 that takes
// holding the mount, which is then busy, so that its id is not used again.
class Mounting {
 public:
  explicit Mounting(const std::string& path);
  // False if either path showed nothing.
  bool differsFrom(const Mounting& other) const { return id_ && other.id_ && id_ != other.id_; }

 private:
  Node held_;
  std::optional<uint64_t> id_;
};

// These two are unique until the machine restarts, and are empty if the kernel has nothing that is.
// A name for the disk that the device holds now.
Bytes nameOfDisk(uint64_t device);
// A name that lasts no longer than the filesystem stays mounted. `node` is in `mount`.
Bytes nameOfMounting(const Node& node, const Mount& mount);

}  // namespace sheaf::posix
