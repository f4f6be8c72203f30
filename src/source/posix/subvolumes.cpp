#include "source/posix/subvolumes.h"

#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <filesystem>

namespace sheaf::posix {
namespace {

namespace fs = std::filesystem;

// Empty if it is all zeros.
Bytes uuid(const __u8 (&bytes)[BTRFS_UUID_SIZE]) {
  const Bytes all(reinterpret_cast<const char*>(bytes), sizeof bytes);
  return all == Bytes(sizeof bytes, '\0') ? Bytes() : all;
}

// Of the subvolumes that lie directly in the directory's own.
std::vector<Bytes> pathsOfChildren(const Node& directory) {
  std::vector<Bytes> paths;
  btrfs_ioctl_get_subvol_rootref_args children{};
  for (bool more = true; more;) {
    more = ::ioctl(directory.fd(), BTRFS_IOC_GET_SUBVOL_ROOTREF, &children) != 0;
    if (more && errno != EOVERFLOW) refuseErrno();
    for (size_t i = 0; i < children.num_items; ++i) {
      btrfs_ioctl_ino_lookup_user_args place{.dirid = children.rootref[i].dirid, .treeid = children.rootref[i].treeid};
      // It refuses for one that lies outside the directory.
      if (::ioctl(directory.fd(), BTRFS_IOC_INO_LOOKUP_USER, &place) == 0)
        paths.push_back(Bytes(place.path) + place.name);
    }
  }
  return paths;
}

Node openDirectory(const fs::path& path) {
  return {::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY};
}

// The top of the subvolume that an absolute path lies in. Empty if the mount shows only a part of it.
fs::path topOf(fs::path path) {
  struct stat status{};
  while (::stat(path.c_str(), &status) == 0 && status.st_ino != BTRFS_FIRST_FREE_OBJECTID) {
    if (path == path.parent_path()) return {};
    path = path.parent_path();
  }
  return path;
}

}  // namespace

std::optional<Subvolume> subvolumeOf(const Node& directory) {
  btrfs_ioctl_get_subvol_info_args info{};
  if (::ioctl(directory.fd(), BTRFS_IOC_GET_SUBVOL_INFO, &info) != 0) return std::nullopt;
  // One that was received is a snapshot of the one received before it, which says nothing of their original.
  return Subvolume{.number = static_cast<uint32_t>(info.treeid),
                   .uuid = uuid(info.uuid),
                   .origin = uuid(info.received_uuid).empty() ? uuid(info.parent_uuid) : Bytes(),
                   .read_only = (info.flags & BTRFS_ROOT_SUBVOL_RDONLY) != 0,
                   .transaction = info.ctransid,
                   .made = {static_cast<int64_t>(info.otime.sec), info.otime.nsec}};
}

std::vector<Subvolume> subvolumesBelow(const Node& directory, std::vector<Bytes>* closed) {
  std::vector<Subvolume> found;
  for (std::vector<Bytes> paths = pathsOfChildren(directory); !paths.empty();) {
    const Bytes path = std::move(paths.back());
    paths.pop_back();
    const Node top = directory.openBeneath(path, O_RDONLY | O_DIRECTORY);
    if (!top && errno == EACCES && closed != nullptr) closed->push_back(path);
    const std::optional<Subvolume> subvolume =
        top && top.mountId() == directory.mountId() ? subvolumeOf(top) : std::nullopt;
    if (!subvolume) continue;
    found.emplace_back(*subvolume).path = path;
    for (const Bytes& below : pathsOfChildren(top)) paths.push_back(joinPath(path, below));
  }
  std::ranges::sort(found, {}, &Subvolume::path);
  return found;
}

std::optional<std::string> pathInSnapshot(const std::string& source, const std::string& live) {
  const std::optional<Subvolume> snapshot = subvolumeOf(openDirectory(source));
  const std::optional<Subvolume> original = snapshot ? subvolumeOf(openDirectory(live)) : std::nullopt;
  if (!original || snapshot->origin.empty() || snapshot->origin != original->uuid) return std::nullopt;
  const fs::path from = topOf(live);
  const fs::path to = topOf(source);
  if (from.empty() || to.empty() || from == live) return std::nullopt;
  return to / fs::path(live).lexically_relative(from);
}

}  // namespace sheaf::posix
