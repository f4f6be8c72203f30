#include "posix/volume.h"

#include <linux/btrfs.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

#include "base/codec.h"
#include "posix/layouts.h"

namespace sheaf::posix {
namespace {

constexpr uint32_t kForeignBit = 1U << 31;
constexpr int kOnlyToIdentify = 0x200;  // AT_HANDLE_FID
constexpr int32_t kInode32 = 1;
constexpr int32_t kInode64 = 0x81;
constexpr int32_t kBtrfsHandle = 0x4d;

// A file_handle with room for its bytes.
struct HandleBuffer {
  alignas(file_handle) char room[sizeof(file_handle) + MAX_HANDLE_SZ];
  file_handle* get() { return reinterpret_cast<file_handle*>(room); }
};

template <typename T>
T numberAt(ByteView bytes, size_t offset) {
  T value = 0;
  if (offset + sizeof value <= bytes.size()) std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

template <typename... T>
Bytes packed(T... values) {
  Bytes out;
  (out.append(reinterpret_cast<const char*>(&values), sizeof values), ...);
  return out;
}

uint32_t hash32(ByteView bytes) { return static_cast<uint32_t>(XXH3_64bits(bytes.data(), bytes.size())); }

// mountinfo writes a blank as \040, and so on.
std::string unescaped(const std::string& field) {
  std::string text;
  for (size_t at = 0; at < field.size(); ++at) {
    if (field[at] == '\\' && at + 3 < field.size()) {
      text += static_cast<char>(std::stoi(field.substr(at + 1, 3), nullptr, 8));
      at += 3;
    } else {
      text += field[at];
    }
  }
  return text;
}

// The bytes at `offset` of what an ioctl returns, or none.
Bytes uuidBy(const Node& node, unsigned long request, size_t offset) {
  std::array<char, sizeof(btrfs_ioctl_fs_info_args)> answer{};
  return ::ioctl(node.fd(), request, answer.data()) == 0 ? Bytes(answer.data() + offset, 16) : Bytes();
}

}  // namespace

std::vector<Mount> listMounts() {
  std::ifstream table("/proc/self/mountinfo");
  if (!table && lacksDescriptors(errno)) refuseErrno();
  std::vector<Mount> mounts;
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    Mount& mount = mounts.emplace_back();
    std::string field;
    fields >> mount.id >> field >> field >> field >> mount.point;
    while (fields >> field && field != "-") continue;
    fields >> mount.type >> mount.device;
    mount.point = unescaped(mount.point);
  }
  return mounts;
}

Mount mountOf(const Status& status) {
  if ((status.stx_mask & STATX_MNT_ID) == 0) fail(Fault::kFailed, "mounted filesystems need Linux 5.8 or later");
  for (Mount& mount : listMounts()) {
    if (mount.id == status.stx_mnt_id) return std::move(mount);
  }
  return {.id = status.stx_mnt_id};
}

Node openByHandle(const Node& mount, const FileHandle& handle, int flags) {
  HandleBuffer buffer;
  buffer.get()->handle_type = handle.type;
  buffer.get()->handle_bytes = handle.bytes.copy(reinterpret_cast<char*>(buffer.get()->f_handle), MAX_HANDLE_SZ);
  return {::open_by_handle_at(mount.fd(), buffer.get(), flags | O_CLOEXEC | O_NONBLOCK | O_NOCTTY), flags};
}

uint32_t foreignVolume(ByteView path) { return hash32(path) | kForeignBit; }

Volume::Volume(const Node& node, const Mount& mount, const Traits& traits, uint32_t number)
    : traits_(traits), mount_(mount), number_(number), device_minor_(node.status().stx_dev_minor) {
  if (traits.layouts != nullptr && traits.layouts->showsRootDefault()) {
    const Node root = checked(Node(::open(mount.point.c_str(), O_PATH | O_CLOEXEC), O_PATH));
    root_inode_ = root.status().stx_ino;
    traits.layouts->read(root, FileType::kDirectory, root_default_);
  }
}

Bytes Volume::identity(const Node& directory) const {
  // XFS, and lately btrfs, put the device number into f_fsid.
  if (traits_.handles == Traits::kXfs) return "xfs:" + uuidBy(directory, _IOR('X', 100, char[112]), 64);
  if (traits_.handles == Traits::kBtrfs) {
    return "btrfs:" + uuidBy(directory, BTRFS_IOC_FS_INFO, offsetof(btrfs_ioctl_fs_info_args, fsid));
  }
  if (traits_.listing == Traits::kCephHash) return "ceph:" + directory.xattr("ceph.cluster_fsid").value_or("");
  if (traits_.rebuildsHandles()) {
    struct statfs about;
    checked(::fstatfs(directory.fd(), &about));
    return mount_.type + ":" + packed(about.f_fsid);
  }
  if (mount_.device.starts_with("/dev/")) return mount_.type + ":" + uuidBy(directory, _IOR(0x15, 0, char[17]), 1);
  // What is exported, without the servers: machines may reach them under other names.
  return mount_.type + ":" + mount_.device.substr(mount_.device.rfind(':') + 1);
}

ObjectId Volume::identify(const Node& node, const Status& status, FileHandle& handle) const {
  HandleBuffer buffer;
  buffer.get()->handle_bytes = MAX_HANDLE_SZ;
  int mount = 0;
  const int flags = AT_EMPTY_PATH | (traits_.handles == Traits::kOverlay ? kOnlyToIdentify : 0);
  if (::name_to_handle_at(node.fd(), "", buffer.get(), &mount, flags) != 0) {
    if (errno != EINVAL && errno != ENOTSUP && errno != EPERM && errno != ENOSYS) refuseErrno();
    return makeId(number_, status.stx_ino, generationWithoutHandle(node, status));
  }
  handle.type = buffer.get()->handle_type;
  handle.bytes.assign(reinterpret_cast<const char*>(buffer.get()->f_handle), buffer.get()->handle_bytes);
  if (traits_.rebuildsHandles()) return idOf(handle.type, handle.bytes);
  // The rest of a FUSE handle may last only as long as the mount.
  const bool fuse = traits_.handles == Traits::kFuse;
  return makeId(number_, status.stx_ino, fuse ? numberAt<uint32_t>(handle.bytes, 8) : hash32(handle.bytes));
}

// The time of birth stands in. An overlay has inode numbers from several filesystems, which only their
// devices tell apart.
uint32_t Volume::generationWithoutHandle(const Node& node, const Status& status) const {
  // There a directory is born again when something below it is first changed.
  if (traits_.handles == Traits::kOverlay && S_ISDIR(status.stx_mode)) return 0;
  Status birth;
  checked(::statx(node.fd(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BTIME, &birth));
  const Time born = (birth.stx_mask & STATX_BTIME) != 0 ? timeOf(birth.stx_btime) : Time{};
  return hash32(packed(born.seconds, born.nanoseconds, status.stx_dev_minor - device_minor_));
}

ObjectId Volume::idOf(int32_t type, ByteView handle) const {
  if (traits_.handles == Traits::kBtrfs) {
    const auto subvolume = static_cast<uint32_t>(numberAt<uint64_t>(handle, 8));
    const uint32_t volume = number_ == kOwn ? subvolume : (number_ + subvolume) | kForeignBit;
    return makeId(volume, numberAt<uint64_t>(handle, 0), numberAt<uint32_t>(handle, 16));
  }
  if (traits_.handles == Traits::kTmpfs) {
    const uint64_t inode = uint64_t{numberAt<uint32_t>(handle, 8)} << 32 | numberAt<uint32_t>(handle, 4);
    return makeId(number_, inode, numberAt<uint32_t>(handle, 0));
  }
  if (type == kInode64) return makeId(number_, numberAt<uint64_t>(handle, 0), numberAt<uint32_t>(handle, 8));
  return makeId(number_, numberAt<uint32_t>(handle, 0), numberAt<uint32_t>(handle, 4));
}

FileHandle Volume::handleOf(ObjectId id) const {
  const uint64_t inode = inodeOf(id);
  const auto low = static_cast<uint32_t>(inode);
  const auto generation = static_cast<uint32_t>(id.low);
  switch (traits_.handles) {
    case Traits::kXfs:
      return {kInode64, packed(inode, generation)};
    case Traits::kBtrfs:
      return {kBtrfsHandle, packed(inode, id.high >> 32, generation)};
    case Traits::kTmpfs:
      return {kInode32, packed(generation, low, static_cast<uint32_t>(inode >> 32))};
    default:
      return {kInode32, packed(low, generation)};
  }
}

bool Volume::readExtras(const Node& node, Attributes& attributes) const {
  for (Bytes& name : node.xattrNames()) {
    if (traits_.layouts != nullptr && traits_.layouts->owns(name)) continue;
    // XFS shows root its ACLs twice.
    if (traits_.handles == Traits::kXfs && name.starts_with("trusted.SGI_ACL_")) continue;
    if (auto value = node.xattr(name.c_str())) attributes.xattrs.push_back({std::move(name), std::move(*value)});
  }
  std::ranges::sort(attributes.xattrs);
  if (attributes.type == FileType::kSymlink) attributes.link_target = node.linkTarget();
  if (attributes.type != FileType::kRegular && attributes.type != FileType::kDirectory) return true;
  if (traits_.projects && !node.pathOnly()) attributes.project = node.project();
  return readLayout(node, attributes.type, attributes.layout);
}

bool Volume::readLayout(const Node& node, FileType type, Layout& layout) const {
  if (traits_.layouts == nullptr) return true;
  const bool online = traits_.layouts->read(node, type, layout);
  // Saving what a directory only inherits would pin it there.
  if (type == FileType::kDirectory && root_inode_ != 0 && layout.extents == root_default_.extents &&
      layout.native == root_default_.native && node.status().stx_ino != root_inode_) {
    layout.extents.clear();
    layout.native.clear();
  }
  return online;
}

}  // namespace sheaf::posix
