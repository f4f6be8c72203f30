#pragma once

// What is known of each kind of filesystem. The table in docs/filesystems.md says the same in words.

#include <span>
#include <string_view>

#include "base/time.h"
#include "model/unlisted_xattrs.h"

namespace sheaf::posix {

class LayoutFormat;

struct Traits {
  // How a file handle is built. The first six can be rebuilt from an id.
  enum Handles : uint8_t { kExt4, kXfs, kBtrfs, kTmpfs, kLustre, kSimfs, kFuse, kOverlay, kOpaque };
  enum Listing : uint8_t { kStream, kSaved, kHashed, kOffsets, kCephHash };
  // Which changes leave the times as they are (journal/what-times-prove.md).
  struct Times {
    // A directory shows the times of one of its branches, or times that are made up.
    bool miss_names = false;
    // Each writer stamps by its own clock, and a stamp never goes back. So any change may, up to kSlowestClient.
    bool by_clients = false;
    bool miss_attributes = false;  // ACLs and other xattrs
    bool miss_writes = false;      // some of those to a file's contents
  };

  std::string_view type;  // as in /proc/self/mountinfo
  Handles handles = kOpaque;
  Listing listing = kStream;
  // Its inode numbers are unique and outlast the mount, and its sizes are true.
  bool known = true;
  // Only this kernel writes to it, and seeking or reading waits for a write that is under way.
  bool local = false;
  // A change may leave a ctime as it is for this long, with the usual skew of writers' clocks.
  Duration tick = 5s;
  bool data_versions = false;  // by Lustre's ioctl, if a probe agrees
  bool coherent = false;       // its page cache is never behind the server
  bool projects = false;
  bool direct_io = false;  // large reads and writes are known to gain by it
  bool shows_dirty_pages = true;
  bool in_memory = false;  // a store through a mapping may move no time
  bool image = false;      // it is built as a whole, and its inode numbers and times come again in the next build
  bool hides_holes = false;
  bool fresh_lookups = false;  // looking a name up always fetches its attributes
  Duration stale_for{};        // its listings come from a cache that may be this old, and that no call gets past
  const LayoutFormat* layouts = nullptr;
  Times times;
  bool finds_old_names = false;    // as Capture::finds_old_names
  bool never_hides_names = false;  // a server that is down always gives an error, or no answer
  bool pool = false;               // it goes on without a server or disk, whose files and size it then leaves out
  bool mounts_on_demand = false;   // it need not list what is idle, and says ENOENT of what it cannot mount
  std::span<const UnlistedXattr> unlisted_xattrs;
  std::string_view unsaved;      // what it keeps of a file that no call for all filesystems shows
  bool hides_xattrs = false;     // a client has settings for whether it shows xattrs and ACLs
  bool has_bare_clones = false;  // a clone counts none of the blocks that it shares

  bool rebuildsHandles() const { return handles < kFuse; }
  // Whether a part of it can go with no error, and its size or its members may tell.
  bool mayLoseParts() const {
    return (handles == kFuse || !known) && !never_hides_names && !mounts_on_demand && !in_memory;
  }
  bool isCeph() const { return listing == kCephHash; }
  // In a snapshot, ceph-fuse puts a tag into the top 16 bits of some inode numbers that it shows. Each client counts
  // its tags by itself.
  uint64_t untagged(uint64_t number) const { return isCeph() && handles == kFuse ? number << 16 >> 16 : number; }
};

// An unknown type is trusted with nothing.
const Traits& traitsOf(std::string_view type);

}  // namespace sheaf::posix
