#include "posix/mount_identity.h"

#include <sys/sysmacros.h>

#include <climits>
#include <map>
#include <mutex>

#include "posix/dispatcher.h"

namespace sheaf::posix {
namespace {

// Empty if the table has no such mount. The table is read only when it has changed.
std::string pointOfMount(uint64_t id) {
  // Never destroyed, since a thread of the pool may outlive main().
  static auto& [lock, watch, points] = *new std::tuple<std::mutex, MountWatch, std::map<uint64_t, std::string>>;
  const std::scoped_lock alone(lock);
  if (watch.changed() || !watch.works()) points.clear();
  if (points.empty()) {
    for (Mount& mount : listMounts()) points[mount.id] = std::move(mount.point);
  }
  return points.contains(id) ? points.at(id) : "";
}

std::string folderOfDevice(uint64_t device) {
  return fmt::format("/sys/dev/block/{}:{}/", major(device), minor(device));
}

// The kernel counts up the inode numbers of /sys, so a folder that is made anew has another.
Bytes nameOfSysFolder(const std::string& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? fmt::format("folder {}", status.st_ino) : "";
}

}  // namespace

bool isMountRoot(const Node& node, const Status& status) {
  if ((status.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) != 0)
    return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  const std::string point = pointOfMount(status.stx_mnt_id);
  std::string path;
  const Outcome outcome = Dispatcher::guarded([&] { path = node.realPath(); });
  if (outcome.error == ENAMETOOLONG) {
    const Node above = point.size() >= PATH_MAX ? node.open("..", O_PATH) : Node();
    return above && above.mountId() != status.stx_mnt_id;
  }
  if (!outcome.ok()) throw Refusal{outcome};
  // A file that was opened by its handle may have no known name, and then shows as "/".
  if (path == "/" && !S_ISDIR(status.stx_mode)) return false;
  return path == point || path == point + " (deleted)";
}

std::optional<uint64_t> uniqueMountId(const Node& node) {
  constexpr unsigned kUniqueMountId = 0x4000;  // since Linux 6.8
  Status status{};
  const bool told = ::statx(node.fd(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, kUniqueMountId, &status) == 0;
  return told && (status.stx_mask & kUniqueMountId) != 0 ? std::optional(status.stx_mnt_id) : std::nullopt;
}

Mounting::Mounting(const std::string& path) {
  Node top(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), O_PATH);
  if (!top) return;
  id_ = uniqueMountId(top);
  if (id_) return;
  std::ignore = Dispatcher::guarded([&] {
    id_ = top.mountId();
    held_ = std::move(top);
  });
}

Bytes nameOfDisk(uint64_t device) {
  const std::string folder = folderOfDevice(device);
  // Since Linux 5.15 the kernel counts every disk that it is given.
  if (Bytes count = firstLine(folder + "diskseq"); !count.empty()) return count;
  // These come and go with the disk. A drive with media outlasts its disk, and so does a device on no bus, such as
  // NBD's.
  if (firstLine(folder + "removable") != "0") return "";
  if (Bytes name = nameOfSysFolder(folder + "loop"); !name.empty()) return name;
  return nameOfSysFolder(nameOfSysFolder(folder + "device").empty() ? folder + "dm" : folder);
}

Bytes nameOfMounting(const Node& node, const Mount& mount) {
  // Such a device goes with its last mount. Unlike a mount's id, its name is the same in every namespace.
  if (firstLine(folderOfDevice(mount.number) + "loop/autoclear") == "1") return nameOfDisk(mount.number);
  const std::optional<uint64_t> id = uniqueMountId(node);
  return id ? fmt::format("mount {}", *id) : "";
}

}  // namespace sheaf::posix
