#include "source/posix/frozen.h"

#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <sys/ioctl.h>
#include <sys/statvfs.h>

#include "base/codec.h"

namespace sheaf::posix {
namespace {

// Empty if it is all zeros.
Bytes uuid(const __u8 (&bytes)[BTRFS_UUID_SIZE]) {
  const Bytes all(reinterpret_cast<const char*>(bytes), sizeof bytes);
  return all == Bytes(sizeof bytes, '\0') ? Bytes() : all;
}

std::optional<Frozen> probeBtrfs(const Node& root) {
  btrfs_ioctl_get_subvol_info_args subvolume{};
  if (::ioctl(root.fd(), BTRFS_IOC_GET_SUBVOL_INFO, &subvolume) != 0) return std::nullopt;
  if ((subvolume.flags & BTRFS_ROOT_SUBVOL_RDONLY) == 0 || uuid(subvolume.parent_uuid).empty()) return std::nullopt;
  // One that was received is a snapshot of the one received before it, which says nothing of their original.
  if (!uuid(subvolume.received_uuid).empty()) return std::nullopt;
  // It can be made writable for a while, but that moves its transaction.
  return Frozen{.id = uuid(subvolume.uuid) + encode(uint64_t{subvolume.ctransid}),
                .origin = uuid(subvolume.parent_uuid),
                .made = {static_cast<int64_t>(subvolume.otime.sec), subvolume.otime.nsec}};
}

bool refusesWriting(const Node& root) {
  struct statvfs about;
  checked(::fstatvfs(root.fd(), &about));
  return (about.f_flag & ST_RDONLY) != 0 || (::faccessat(root.fd(), ".", W_OK, AT_EACCESS) != 0 && errno == EROFS);
}

}  // namespace

std::optional<Frozen> probeFrozen(const Volume& volume, const Node& root, const SourceOptions& options) {
  if (volume.traits().handles == Traits::kBtrfs) return probeBtrfs(root);
  if (options.view.path.empty() || !refusesWriting(root)) return std::nullopt;
  return Frozen{.made = options.view.made};
}

}  // namespace sheaf::posix
