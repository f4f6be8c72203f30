#include "repository/disk_identity.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <libmount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/process.h"

namespace sheaf {
namespace {

using Path = std::filesystem::path;

std::vector<Path> entriesOf(const Path& directory) {
  std::error_code ignored;
  return {std::filesystem::directory_iterator(directory, ignored), {}};
}

std::string firstLineOf(const Path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

std::string deviceIdentity(Path device) {
  for (;;) {
    if (!firstLineOf(device / "partition").empty()) device /= "..";
    // That uuid holds the name under which the disk was unlocked.
    if (firstLineOf(device / "dm/uuid").find("CRYPT-") == std::string::npos) break;
    const std::vector<Path> below = entriesOf(device / "slaves");
    if (below.size() != 1) return {};
    device = below.front();
  }
  for (const char* kind : {"dm/uuid", "md/uuid", "serial", "device/serial", "device/wwid"}) {
    if (const std::string value = firstLineOf(device / kind); !value.empty()) return fmt::format("{} {}", kind, value);
  }
  // Inode numbers do not last everywhere.
  struct statx image{};
  if (::statx(AT_FDCWD, firstLineOf(device / "loop/backing_file").c_str(), 0, STATX_BTIME, &image) != 0) return {};
  if ((image.stx_mask & STATX_BTIME) == 0) return {};
  return fmt::format("loop {}.{}", image.stx_btime.tv_sec, image.stx_btime.tv_nsec);
}

// Its files show a device that does not exist, and its mount names any one of its own.
std::string btrfsIdentity(const std::string& source, const Path& sysfs) {
  std::error_code ignored;
  const Path name = std::filesystem::weakly_canonical(source, ignored).filename();
  std::set<std::string> lines;
  for (const Path& filesystem : entriesOf(sysfs / "fs/btrfs")) {
    if (name.empty() || !std::filesystem::exists(filesystem / "devices" / name, ignored)) continue;
    for (const Path& device : entriesOf(filesystem / "devices")) lines.insert(deviceIdentity(device));
  }
  lines.erase("");
  return fmt::format("{}", fmt::join(lines, "\n"));
}

void addMount(const std::string& path, MountedDisk& disk) {
  const std::unique_ptr<libmnt_table, void (*)(libmnt_table*)> table(mnt_new_table_from_file("/proc/self/mountinfo"),
                                                                     mnt_unref_table);
  libmnt_fs* mount = table ? mnt_table_find_mountpoint(table.get(), path.c_str(), MNT_ITER_BACKWARD) : nullptr;
  if (mount == nullptr) return;
  const auto text = [](const char* value) { return std::string(value != nullptr ? value : ""); };
  disk.type = text(mnt_fs_get_fstype(mount));
  disk.source = text(mnt_fs_get_source(mount));
  disk.below = text(mnt_fs_get_root(mount)) / Path(path).lexically_relative(text(mnt_fs_get_target(mount)));
}

}  // namespace

std::string diskIdentity(const MountedDisk& disk, const std::string& sysfs) {
  if (disk.type == "btrfs") return btrfsIdentity(disk.source, sysfs);
  // Each dataset draws its own, also a clone and one that is received.
  if (disk.type == "zfs") return "zfs " + disk.filesystem_id;
  // Two machines may know one server by two names.
  if (disk.type == "nfs" || disk.type == "nfs4")
    return fmt::format("nfs@{} {}", hostName(), Path(disk.source + '/' + disk.below + '/').lexically_normal().string());
  return deviceIdentity(disk.device);
}

std::string diskIdentity(const std::string& path) {
  struct stat status{};
  struct statvfs filesystem{};
  if (::stat(path.c_str(), &status) != 0 || ::statvfs(path.c_str(), &filesystem) != 0) return {};
  MountedDisk disk{.device = fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)),
                   .filesystem_id = fmt::format("{:x}", filesystem.f_fsid)};
  std::error_code ignored;
  addMount(std::filesystem::canonical(path, ignored), disk);
  return diskIdentity(disk, "/sys");
}

}  // namespace sheaf
