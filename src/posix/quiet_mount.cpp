#include "posix/quiet_mount.h"

#include <sched.h>
#include <sys/mount.h>

#include <system_error>
#include <thread>

namespace sheaf::posix {
namespace {

Node copyOfMount(int directory) {
  return {::open_tree(directory, "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC), O_PATH};
}

// Before Linux 5.12 only a mount that is in a namespace can be changed. So this gives its thread a namespace of its
// own, which goes with the thread. A mount's flags do not spread to its peers.
Node copyInOwnNamespace(const Node& directory, const Mount& mount) {
  // The working directory moves along to the copy.
  if (::unshare(CLONE_FS) != 0 || ::fchdir(directory.fd()) != 0 || ::unshare(CLONE_NEWNS) != 0) return {};
  constexpr unsigned long kFlags = MS_REMOUNT | MS_BIND | MS_NOATIME | MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOEXEC;
  if (::mount(nullptr, mount.point.c_str(), nullptr, kFlags, nullptr) != 0) return {};
  return copyOfMount(AT_FDCWD);
}

}  // namespace

Node quietCopy(const Node& directory, const Mount& mount) {
  Node copy = copyOfMount(directory.fd());
  mount_attr change{.attr_set = MOUNT_ATTR_NOATIME, .attr_clr = MOUNT_ATTR__ATIME};
  if (copy && ::mount_setattr(copy.fd(), "", AT_EMPTY_PATH, &change, sizeof change) != 0) {
    if (errno != ENOSYS) return {};
    try {
      std::thread([&] { copy = copyInOwnNamespace(directory, mount); }).join();
    } catch (const std::system_error&) {
      return {};  // There are no threads to be had.
    }
  }
  return copy ? copy.open(".", O_RDONLY | O_DIRECTORY) : Node();
}

}  // namespace sheaf::posix
