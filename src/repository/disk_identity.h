#pragma once

#include <cstdint>
#include <string>

namespace sheaf {

// What tells the disk below a path from a clone of it, whose filesystem answers all calls alike. It has a line
// "KIND VALUE" for each device, and only two that begin with one kind can be compared. Empty if the kernel tells
// nothing.
std::string diskIdentity(const std::string& path);

// What that is made from.
struct MountedDisk {
  std::string type;    // as in /proc/self/mountinfo
  std::string source;  // likewise: a device, or a server and its export
  std::string below;   // where the path lies in that
  std::string device;  // its directory in sysfs
  std::string filesystem_id;
};
std::string diskIdentity(const MountedDisk& disk, const std::string& sysfs);

}  // namespace sheaf
