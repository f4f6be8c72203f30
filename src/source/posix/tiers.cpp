#include "source/posix/tiers.h"

#include <algorithm>

#include "posix/dispatcher.h"

namespace sheaf::posix {
namespace {

// Storage Scale keeps a smaller file in its inode, with no block.
constexpr uint64_t kLargestInInode = 4 * kKiB;

// What the data management interface calls a manager's records of a file. Only root can set them.
bool isManagersXattr(const Bytes& name) { return name.starts_with("dmapi.") || name.starts_with("trusted.SGI_DMI_"); }

}  // namespace

// A file that is all hole looks the same, and seeking for its data would start the recall.
bool isStub(const Volume& volume, const Node& file, const Status& status) {
  if (status.stx_size <= kLargestInInode || status.stx_blocks * 512 > kLargestInInode) return false;
  // Storage Scale lists its managers' records to nobody.
  if (volume.mount().type == "gpfs") return status.stx_blocks == 0;
  std::vector<Bytes> names;
  const Outcome listed = Dispatcher::guarded([&] { names = file.xattrNames(); });
  return listed.ok() && std::ranges::any_of(names, isManagersXattr);
}

}  // namespace sheaf::posix
