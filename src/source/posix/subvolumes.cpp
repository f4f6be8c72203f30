#include "source/posix/subvolumes.h"

#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <span>

#include "source/versions/versions.h"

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

// The number of the subvolume with that UUID, as the 8 bytes that a file handle has for it. Empty if it is not told.
Bytes numberOfUuid(const Node& any, ByteView uuid) {
  if (uuid.size() != BTRFS_UUID_SIZE) return {};
  btrfs_ioctl_search_args search{.key = {.tree_id = BTRFS_UUID_TREE_OBJECTID,
                                         .max_transid = UINT64_MAX,
                                         .min_type = BTRFS_UUID_KEY_SUBVOL,
                                         .max_type = BTRFS_UUID_KEY_SUBVOL,
                                         .nr_items = 1}};
  std::memcpy(&search.key.min_objectid, uuid.data(), sizeof(uint64_t));
  std::memcpy(&search.key.min_offset, uuid.data() + sizeof(uint64_t), sizeof(uint64_t));
  search.key.max_objectid = search.key.min_objectid;
  search.key.max_offset = search.key.min_offset;
  if (::ioctl(any.fd(), BTRFS_IOC_TREE_SEARCH, &search) != 0 || search.key.nr_items == 0) return {};
  return {search.buf + sizeof(btrfs_ioctl_search_header), sizeof(uint64_t)};
}

// Where a file's bytes lie on the disk, once its dirty pages are there too. Nothing if that is not known of them all.
std::optional<std::vector<uint64_t>> extentsOf(const Node& file) {
  constexpr size_t kMostExtents = 1024;
  constexpr uint32_t kPlaced = FIEMAP_EXTENT_LAST | FIEMAP_EXTENT_SHARED | FIEMAP_EXTENT_ENCODED;
  std::vector<uint64_t> buffer((sizeof(fiemap) + kMostExtents * sizeof(fiemap_extent)) / sizeof(uint64_t));
  auto* map = reinterpret_cast<fiemap*>(buffer.data());
  map->fm_length = FIEMAP_MAX_OFFSET;
  map->fm_flags = FIEMAP_FLAG_SYNC;
  map->fm_extent_count = kMostExtents;
  if (::ioctl(file.fd(), FS_IOC_FIEMAP, map) != 0 || map->fm_mapped_extents == kMostExtents) return std::nullopt;
  std::vector<uint64_t> places;
  for (const fiemap_extent& extent : std::span(&map->fm_extents[0], map->fm_mapped_extents)) {
    if ((extent.fe_flags & ~kPlaced) != 0) return std::nullopt;
    places.insert(places.end(), {extent.fe_logical, extent.fe_physical, extent.fe_length});
  }
  return places;
}

// btrfs never writes into an extent that a snapshot shares.
bool sharesAllExtents(const Node& file, const Node& live) {
  const std::optional<std::vector<uint64_t>> extents = extentsOf(file);
  return extents && extents == extentsOf(live);
}

}  // namespace

std::optional<bool> isAsInOrigin(const Volume& volume, const Node& file, const Status& status, ByteView read) {
  constexpr uint64_t kLargestCompared = 256 * kMiB;
  constexpr size_t kSubvolumeInHandle = 8;
  if (status.stx_size > kLargestCompared) return std::nullopt;
  const Bytes origin = numberOfUuid(file, subvolumeOf(file).value_or(Subvolume{}).origin);
  FileHandle handle;
  volume.identify(file, status, handle);
  if (origin.empty() || handle.bytes.empty()) return std::nullopt;
  handle.bytes.replace(kSubvolumeInHandle, origin.size(), origin);
  const Node live = openByHandle(file, handle, O_RDONLY | O_NOATIME);
  const auto is_unchanged = [&] { return timeOf(live.status().stx_ctime) == timeOf(status.stx_ctime); };
  if (!live || !is_unchanged()) return std::nullopt;
  if (sharesAllExtents(file, live)) return is_unchanged() ? std::optional(true) : std::nullopt;
  const auto readPart = [&](const Node& from, uint64_t at, Bytes& part) {
    part.resize(std::min<uint64_t>(kMiB, status.stx_size - at));
    bytesOfProofs() += part.size();
    return from.readAt(at, part.data(), part.size());
  };
  const bool has_all = read.size() == status.stx_size;
  Bytes ours;
  Bytes theirs;
  bool is_same = true;
  for (uint64_t at = 0; at < status.stx_size && is_same; at += theirs.size()) {
    if (!readPart(live, at, theirs) || (!has_all && !readPart(file, at, ours))) return std::nullopt;
    is_same = theirs == (has_all ? read.substr(at, theirs.size()) : ByteView(ours));
  }
  return is_unchanged() ? std::optional(is_same) : std::nullopt;
}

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
