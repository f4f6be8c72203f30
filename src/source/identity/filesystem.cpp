#include "source/identity/filesystem.h"

#include <linux/btrfs.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>

#include <array>

#include "model/layout_text.h"

namespace sheaf::posix {
namespace {

// The bytes at `offset` of what an ioctl returns, or none.
Bytes uuidBy(const Node& node, unsigned long request, size_t offset) {
  std::array<char, sizeof(btrfs_ioctl_fs_info_args)> answer{};
  Node opened;
  if (node.pathOnly()) {
    // Opening a device could set it going.
    const uint32_t mode = node.status().stx_mode;
    if (S_ISDIR(mode) || S_ISREG(mode)) opened = node.reopen(O_RDONLY);
  }
  const int fd = opened ? opened.fd() : node.fd();
  return ::ioctl(fd, request, answer.data()) == 0 ? Bytes(answer.data() + offset, 16) : Bytes();
}

bool isOnDevice(const Mount& mount) { return mount.device.starts_with("/dev/"); }

}  // namespace

Bytes filesystemName(const Mount& mount, const Traits& traits, const Node& node) {
  // XFS, and lately btrfs, put the device number into f_fsid.
  if (traits.handles == Traits::kXfs) return "xfs:" + uuidBy(node, _IOR('X', 100, char[112]), 64);
  if (traits.handles == Traits::kBtrfs) {
    return "btrfs:" + uuidBy(node, BTRFS_IOC_FS_INFO, offsetof(btrfs_ioctl_fs_info_args, fsid));
  }
  if (traits.isCeph()) return "ceph:" + node.xattr("ceph.cluster_fsid").value_or("");
  if (traits.handles == Traits::kExt4 || traits.handles == Traits::kTmpfs) {
    struct statfs about;
    checked(::fstatfs(node.fd(), &about));
    return mount.type + ":" + Bytes(reinterpret_cast<const char*>(&about.f_fsid), sizeof about.f_fsid);
  }
  if (isOnDevice(mount)) return mount.type + ":" + uuidBy(node, _IOR(0x15, 0, char[17]), 1);  // FS_IOC_GETFSUUID
  // What is exported, without the servers: machines may reach them under other names.
  return mount.type + ":" + mount.device.substr(mount.device.rfind(':') + 1);
}

Bytes pathInFilesystem(const Volume& volume, const Node& directory) {
  const Mount& mount = volume.mount();
  const auto trimmed = [](ByteView path) { return path == "/" ? ByteView() : path; };
  const Bytes path = directory.realPath();
  const size_t skipped = path.starts_with(mount.point) ? trimmed(mount.point).size() : 0;
  return Bytes(trimmed(mount.root)).append(trimmed(ByteView(path).substr(skipped)));
}

Bytes birthOf(const Volume& volume, const Node& directory) {
  if (volume.traits().handles == Traits::kSimfs) return directory.xattr(kSimfsIdXattr).value_or("");
  Status status;
  checked(::statx(directory.fd(), "", AT_EMPTY_PATH, STATX_BTIME, &status));
  const bool told = (status.stx_mask & STATX_BTIME) != 0 && status.stx_btime.tv_sec != 0;
  return told ? std::to_string(status.stx_btime.tv_sec) : "";
}

bool isSameFilesystem(ByteView one, ByteView other, const Mount& mount) {
  const Bytes bare = mount.type + ":";
  return one == other ||
         (isOnDevice(mount) && one.starts_with(bare) && other.starts_with(bare) && (one == bare || other == bare));
}

}  // namespace sheaf::posix
