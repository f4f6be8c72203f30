#include "source/posix/tiers.h"

#include <dlfcn.h>

#include <algorithm>

#include "posix/dispatcher.h"

namespace sheaf::posix {
namespace {

// Storage Scale keeps a smaller file in its inode, with no block.
constexpr uint64_t kLargestInInode = 4 * kKiB;

// gpfs_winattr_t, GPFS_WINATTR_OFFLINE and gpfs_get_winattrs() of IBM's gpfs.h.
struct ScaleFlags {
  uint32_t born_seconds = 0;
  uint32_t born_nanoseconds = 0;
  uint32_t flags = 0;
};
constexpr uint32_t kOffline = 0x100;
using AskScale = int (*)(int fd, ScaleFlags*);

// Null without the library.
AskScale askScale() {
  static const AskScale call = [] {
    void* library = ::dlopen("libgpfs.so", RTLD_NOW);
    if (library == nullptr) library = ::dlopen("/usr/lpp/mmfs/lib/libgpfs.so", RTLD_NOW);
    return library != nullptr ? reinterpret_cast<AskScale>(::dlsym(library, "gpfs_get_winattrs")) : nullptr;
  }();
  return call;
}

// It lists its managers' records to nobody, and a clone counts no blocks either.
bool isOfflineOnScale(const Node& file, const Status& status) {
  if (askScale() == nullptr || status.stx_blocks * 512 >= status.stx_size) return false;
  ScaleFlags answer;
  if (askScale()(file.fd(), &answer) != 0) return status.stx_blocks == 0;
  noteAnswer();
  return (answer.flags & kOffline) != 0;
}

// What the data management interface calls a manager's records of a file. Only root can set them.
bool isManagersXattr(const Bytes& name) { return name.starts_with("dmapi.") || name.starts_with("trusted.SGI_DMI_"); }

}  // namespace

// A file that is all hole looks the same, and seeking for its data would start the recall.
bool isStub(const Volume& volume, const Node& file, const Status& status) {
  if (status.stx_size <= kLargestInInode) return false;
  if (volume.traits().type == "gpfs") return isOfflineOnScale(file, status);
  if (status.stx_blocks * 512 > kLargestInInode) return false;
  std::vector<Bytes> names;
  const Outcome listed = Dispatcher::guarded([&] { names = file.xattrNames(); });
  return listed.ok() && std::ranges::any_of(names, isManagersXattr);
}

bool cannotTellStubs(const Volume& volume) { return volume.traits().type == "gpfs" && askScale() == nullptr; }

}  // namespace sheaf::posix
