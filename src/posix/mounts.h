#pragma once

// This process's table of mounts.

#include "base/time.h"
#include "posix/node.h"

namespace sheaf::posix {

struct Mount {
  uint64_t id = 0;  // the kernel's, which means nothing to another process, and is used again after an unmount
  std::string point;
  std::string root;  // the directory of the filesystem that shows at `point`
  std::string type;
  std::string device;
  bool maps_owners = false;
  uint64_t parent = 0;           // the id of the mount that `point` lies on
  uint64_t number = 0;           // of the device
  bool takes_no_writes = false;  // the filesystem, and not only this mount of it
  bool read_only = false;        // either
  bool splits_files = false;     // an overlay on which a file's attributes and its bytes may lie in two layers
  // Of NFS: the longest that it shows a file's status from its cache, and whether an open always asks the server.
  std::optional<Duration> keeps_status;
  bool opens_afresh = false;
};

std::vector<Mount> listMounts();
Mount mountOf(const Status& status);
// This also finds the type of a mount that the table lacks, as it does the one that holds a chroot.
Mount mountOf(const Node& node);
// Whether `mount` shows the very thing that `above` has at its place, as a directory that is bound onto itself does.
bool showsSameAs(const Mount& mount, const Mount& above);

// Of a file in /proc or /sys. Empty if there is none.
std::string firstLine(const std::string& path);

// Tells when something has been mounted or unmounted.
class MountWatch {
 public:
  MountWatch();
  // Since the last call.
  bool changed() const;
  // It does not if it was made in a shortage of descriptors.
  bool works() const { return static_cast<bool>(table_); }

 private:
  Node table_;
};

}  // namespace sheaf::posix
