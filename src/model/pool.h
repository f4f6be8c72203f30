#pragma once

#include <vector>

#include "model/attributes.h"

namespace sheaf {

// What a mount consists of, if it can go on without a server or a disk and leave that one's files out with no error.
// Snapshots store it, so fields may only be appended.
struct Pool {
  struct Member {
    uint64_t slot = 0;   // a hash of its place in the pool, such as a branch's path
    uint64_t disk = 0;   // a hash of what is there, which outlasts a restart
    uint32_t depth = 0;  // of that disk's mount point. A bare one lies on a mount that is less deep.
    bool is_down = false;
    bool operator==(const Member&) const = default;
  };

  std::vector<Member> members;  // none if it cannot be asked
  bool tells_disks = false;     // else a member whose disk has been emptied looks the same
  uint64_t size = 0;            // in bytes, or 0
  bool size_is_sum = false;     // of the servers or disks that are up
  bool misses_writes = false;   // some leave a file's times as they are
  bool operator==(const Pool&) const = default;
};

}  // namespace sheaf
