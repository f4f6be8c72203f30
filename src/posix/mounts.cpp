#include "posix/mounts.h"

#include <absl/cleanup/cleanup.h>
#include <libmount.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/statfs.h>

#include <fstream>
#include <map>

namespace sheaf::posix {
namespace {

constexpr const char* kTable = "/proc/self/mountinfo";

std::string text(const char* field) { return field != nullptr ? field : ""; }

bool hasOption(libmnt_fs* entry, const char* name) { return mnt_fs_get_option(entry, name, nullptr, nullptr) == 0; }

// The table leaves out an option that is the module's default.
bool splitsFiles(libmnt_fs* entry) {
  if (text(mnt_fs_get_fstype(entry)) != "overlay") return false;
  if (hasOption(entry, "metacopy")) return mnt_fs_match_options(entry, "metacopy=on") != 0;
  return firstLine("/sys/module/overlay/parameters/metacopy") != "N";
}

// With `softreval` it answers from its cache when its server is slow.
bool isStrictNfs(libmnt_fs* entry) {
  return mnt_fs_match_fstype(entry, "nfs,nfs4") != 0 && !hasOption(entry, "softreval");
}

// The table leaves out the defaults of nfs(5).
Duration secondsOf(libmnt_fs* entry, const char* name, Duration usual) {
  char* value = nullptr;
  size_t size = 0;
  const bool given = mnt_fs_get_option(entry, name, &value, &size) == 0 && value != nullptr;
  return given ? std::strtoll(value, nullptr, 10) * 1s : usual;
}

std::optional<Duration> keepsStatus(libmnt_fs* entry) {
  if (!isStrictNfs(entry)) return std::nullopt;
  return std::max(secondsOf(entry, "acregmin", 3s), secondsOf(entry, "acregmax", 60s));
}

// Only the types that need nothing else from the table.
std::string typeOfMagic(uint32_t magic) {
  static const std::map<uint32_t, std::string> kTypes{
      {EXT4_SUPER_MAGIC, "ext4"}, {XFS_SUPER_MAGIC, "xfs"}, {BTRFS_SUPER_MAGIC, "btrfs"}, {TMPFS_MAGIC, "tmpfs"},
      {NFS_SUPER_MAGIC, "nfs"},   {0x2fc12fc1, "zfs"},      {0x47504653, "gpfs"}};
  const auto found = kTypes.find(magic);
  return found != kTypes.end() ? found->second : "";
}

}  // namespace

std::vector<Mount> listMounts() {
  libmnt_table* table = mnt_new_table();
  libmnt_iter* place = mnt_new_iter(MNT_ITER_FORWARD);
  const absl::Cleanup release = [&] {
    mnt_free_iter(place);
    mnt_unref_table(table);
  };
  if (const int error = mnt_table_parse_file(table, kTable)) failSystem(fmt::format("cannot read {}", kTable), -error);
  std::vector<Mount> mounts;
  for (libmnt_fs* entry = nullptr; mnt_table_next_fs(table, place, &entry) == 0;) {
    mounts.push_back({.id = static_cast<uint64_t>(mnt_fs_get_id(entry)),
                      .point = text(mnt_fs_get_target(entry)),
                      .root = text(mnt_fs_get_root(entry)),
                      .type = text(mnt_fs_get_fstype(entry)),
                      .device = text(mnt_fs_get_source(entry)),
                      .maps_owners = hasOption(entry, "idmapped"),
                      .parent = static_cast<uint64_t>(mnt_fs_get_parent_id(entry)),
                      .number = mnt_fs_get_devno(entry),
                      .takes_no_writes = text(mnt_fs_get_fs_options(entry)).starts_with("ro"),
                      .read_only = hasOption(entry, "ro") || text(mnt_fs_get_fs_options(entry)).starts_with("ro"),
                      .splits_files = splitsFiles(entry),
                      .keeps_status = keepsStatus(entry),
                      .opens_afresh = isStrictNfs(entry) && !hasOption(entry, "nocto")});
  }
  return mounts;
}

Mount mountOf(const Status& status) {
  for (Mount& mount : listMounts()) {
    if (mount.id == status.stx_mnt_id) return std::move(mount);
  }
  return {.id = status.stx_mnt_id};
}

Mount mountOf(const Node& node) {
  Mount mount = mountOf(node.status());
  if (struct statfs about{}; mount.type.empty() && ::fstatfs(node.fd(), &about) == 0)
    mount.type = typeOfMagic(about.f_type);
  return mount;
}

bool showsSameAs(const Mount& mount, const Mount& above) {
  if (mount.number != above.number || mount.maps_owners != above.maps_owners) return false;
  const std::optional<ByteView> path = pathBelow(above.root, mount.root);
  return path && path == pathBelow(above.point, mount.point);
}

std::string firstLine(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

MountWatch::MountWatch() : table_(::open(kTable, O_RDONLY | O_CLOEXEC), O_RDONLY) {}

bool MountWatch::changed() const {
  pollfd watch{.fd = table_.fd(), .events = POLLPRI};
  return ::poll(&watch, 1, 0) != 0;
}

}  // namespace sheaf::posix
