#pragma once

// Xattrs of directories that a filesystem gives by name, but never lists. They are saved among the others. A restore
// sets those that were saved, and lifts none: they are the site's policy, and may be newer than the snapshot.

#include <algorithm>
#include <array>

#include "model/attributes.h"

namespace sheaf {

struct UnlistedXattr {
  const char* name;
  ByteView unset;     // what it shows if nobody has set it
  const char* field;  // the word for it among differences
};

// The client has the first two with the inode, and asks its server for the others. Setting any moves the ctime.
constexpr std::array kCephXattrs{UnlistedXattr{"ceph.quota", "", "quota"}, UnlistedXattr{"ceph.dir.pin", "-1", "pin"},
                                 UnlistedXattr{"ceph.dir.pin.distributed", "0", "pin"},
                                 UnlistedXattr{"ceph.dir.pin.random", "0", "pin"}};

inline bool isUnlisted(const Xattr& xattr) {
  return std::ranges::count(kCephXattrs, xattr.name, &UnlistedXattr::name) > 0;
}

}  // namespace sheaf
