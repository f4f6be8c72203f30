#include "posix/volume.h"

#include <sys/xattr.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "model/project_id.h"
#include "posix/layouts.h"
#include "posix/lustre_children.h"
#include "posix/lustre_hints.h"
#include "posix/project_ids.h"

namespace sheaf::posix {
namespace {

constexpr uint32_t kForeignBit = 1U << 31;
constexpr int kOnlyToIdentify = 0x200;  // AT_HANDLE_FID
constexpr int32_t kInode32 = 1;
constexpr int32_t kInode64 = 0x81;
constexpr int32_t kBtrfsHandle = 0x4d;
constexpr int32_t kLustreHandle = 0x97;
// Of one object. XFS and tmpfs let a user give a file any amount.
constexpr size_t kMostXattrBytes = 16 * kMiB;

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

// Where only this object's xattrs are at fault, and its contents may still be had.
template <typename Call>
int errorOfXattrs(Call call) {
  try {
    call();
    return 0;
  } catch (const Refusal& refusal) {
    const int error = refusal.outcome.error;
    if (error != EACCES && error != EPERM && error != E2BIG && error != ERANGE && error != ENOSYS && error != EOVERFLOW)
      throw;
    return error;
  }
}

bool isRefused(const Node& node, const Bytes& xattr) {
  return ::getxattr(node.procPath().c_str(), xattr.c_str(), nullptr, 0) < 0 && errno == ENOTSUP;
}

}  // namespace

Node openByHandle(const Node& mount, const FileHandle& handle, int flags) {
  HandleBuffer buffer;
  buffer.get()->handle_type = handle.type;
  buffer.get()->handle_bytes = handle.bytes.copy(reinterpret_cast<char*>(buffer.get()->f_handle), MAX_HANDLE_SZ);
  return {::open_by_handle_at(mount.fd(), buffer.get(), flags | O_CLOEXEC | O_NONBLOCK | O_NOCTTY), flags};
}

uint32_t foreignVolume(ByteView path) { return hash32(path) | kForeignBit; }

uint32_t crossedVolume(uint64_t name) { return name >> 32 | kForeignBit; }

Volume::Volume(const Node& node, const Mount& mount, const Traits& traits, std::optional<uint64_t> name)
    : traits_(traits),
      mount_(mount),
      number_(name ? crossedVolume(*name) : kOwn),
      mixed_in_(name.value_or(0)),
      device_minor_(node.status().stx_dev_minor) {
  const bool shows_default = traits.layouts != nullptr && traits.layouts->showsRootDefault();
  if (!shows_default && traits.handles != Traits::kSimfs) return;
  const Node root = checked(Node(::open(mount.point.c_str(), O_PATH | O_CLOEXEC), O_PATH));
  root_inode_ = root.status().stx_ino;
  if (shows_default) traits.layouts->read(root, FileType::kDirectory, root_default_);
}

ObjectId Volume::identify(const Node& node, const Status& status, FileHandle& handle) const {
  ObjectId id = identifyUnmixed(node, status, handle);
  id.low ^= mixed_in_;
  // A number that comes again in the next image is taken for a rename, which cannot change a type.
  // The root's id is part of the source's identity, so directories keep theirs.
  if (traits_.image) id.low ^= (status.stx_mode & S_IFMT) ^ S_IFDIR;
  return id;
}

ObjectId Volume::identifyUnmixed(const Node& node, const Status& status, FileHandle& handle) const {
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
  if (traits_.handles == Traits::kSimfs) return makeId(number_, status.stx_ino, 0);
  // A FID leaves no room for the volume, which a filesystem below the source's own needs.
  if (traits_.rebuildsHandles() && (traits_.handles != Traits::kLustre || number_ == kOwn))
    return idOf(handle.type, handle.bytes);
  // The rest of a FUSE handle may last only as long as the mount.
  const bool fuse = traits_.handles == Traits::kFuse;
  return makeId(number_, status.stx_ino, fuse ? numberAt<uint32_t>(handle.bytes, 8) : hash32(handle.bytes));
}

ObjectId Volume::identifyOriginal(const Node& node, const Status& status) const {
  FileHandle handle;
  auto generation = static_cast<uint32_t>(identify(node, status, handle).low);
  // The kernel's handle is the inode number, which in a snapshot is followed by more.
  if (traits_.handles != Traits::kFuse && !handle.bytes.empty())
    generation = hash32(ByteView(handle.bytes).substr(0, sizeof(uint64_t)));
  return makeId(number_, traits_.untagged(status.stx_ino), generation);
}

// The time of birth stands in. An overlay has inode numbers from several filesystems, which only their
// devices tell apart.
uint32_t Volume::generationWithoutHandle(const Node& node, const Status& status) const {
  // There a directory is born again when something below it is first changed.
  if (traits_.handles == Traits::kOverlay && S_ISDIR(status.stx_mode)) return 0;
  const Time born = node.birth();
  return hash32(packed(born.seconds, born.nanoseconds, status.stx_dev_minor - device_minor_));
}

ObjectId Volume::idOf(int32_t type, ByteView handle) const {
  if (traits_.handles == Traits::kBtrfs) {
    const auto subvolume = static_cast<uint32_t>(numberAt<uint64_t>(handle, 8));
    const auto inode = numberAt<uint64_t>(handle, 0);
    const auto generation = numberAt<uint32_t>(handle, 16);
    if (number_ == kOwn) return makeId(subvolume, inode, generation);
    // Both count up from a small number, so each can have one end of the 64 bits.
    return makeId(number_, inode ^ __builtin_bswap64(subvolume), generation);
  }
  if (traits_.handles == Traits::kLustre) {
    return idOfFid(numberAt<uint64_t>(handle, 0), numberAt<uint32_t>(handle, 8), numberAt<uint32_t>(handle, 12));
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
    case Traits::kLustre:  // The parent's FID follows, and may be zero.
      return {kLustreHandle,
              packed(id.high, static_cast<uint32_t>(id.low >> 32), generation, uint64_t{0}, uint64_t{0})};
    case Traits::kSimfs: {  // The kernel's node number is the inode number, but 1 for the top of the mount.
      const uint64_t node = inode == root_inode_ ? 1 : inode;
      return {kInode64, packed(static_cast<uint32_t>(node >> 32), static_cast<uint32_t>(node), generation)};
    }
    case Traits::kTmpfs:
      return {kInode32, packed(generation, low, static_cast<uint32_t>(inode >> 32))};
    default:
      return {kInode32, packed(low, generation)};
  }
}

int Volume::readXattrs(const Node& node, FileType type, std::vector<Xattr>& xattrs) const {
  // If the list is refused, the ACLs can still be asked for by name.
  std::vector<Bytes> names;
  int lacks = errorOfXattrs([&] { names = node.xattrNames(); });
  const bool is_listed = lacks == 0;
  if (!is_listed) names = {kAccessAcl, kDefaultAcl};
  if (traits_.layouts != nullptr) std::erase_if(names, [&](const Bytes& name) { return traits_.layouts->owns(name); });
  const auto unlisted =
      traits_.unlisted_xattrs.first(type == FileType::kDirectory ? traits_.unlisted_xattrs.size() : 0);
  for (const UnlistedXattr& each : unlisted) names.emplace_back(each.name);
  // Those that a plain user makes come last, and so are the first to be left out.
  std::ranges::sort(names);
  size_t bytes = 0;
  for (Bytes& name : names) {
    // XFS shows root its ACLs twice, also through an overlay.
    if (name.starts_with("trusted.SGI_ACL_")) continue;
    std::optional<Bytes> value;
    if (const int error = errorOfXattrs([&] { value = node.xattr(name.c_str()); })) lacks = error;
    // A client that is mounted without ACLs still lists its server's.
    if (!value && lacks == 0 && is_listed && !isUnlisted({name}) && isRefused(node, name)) lacks = ENOTSUP;
    const auto is_unset = [&](const UnlistedXattr& each) { return each.name == name && each.unset == value; };
    if (!value || std::ranges::any_of(unlisted, is_unset)) continue;
    bytes += value->size();
    if (bytes > kMostXattrBytes) return E2BIG;
    xattrs.push_back({std::move(name), std::move(*value)});
  }
  return lacks;
}

bool Volume::readExtras(const Node& node, Attributes& attributes, int* lacks) const {
  const bool lustre = traits_.handles == Traits::kLustre;
  const bool bare = lustre && attributes.type == FileType::kDirectory && isBareLustreDirectory(node);
  if (const int error = bare ? 0 : readXattrs(node, attributes.type, attributes.xattrs)) {
    if (lacks == nullptr && error != ENOTSUP) refuseErrno(error);
    if (lacks != nullptr) *lacks = error;
  }
  if (attributes.type == FileType::kSymlink && attributes.link_target.empty())
    attributes.link_target = node.linkTarget();
  if (traits_.projects) addProject(node, attributes);
  return isSpecial(attributes.type) || readLayout(node, attributes.type, attributes.layout);
}

void Volume::addProject(const Node& node, Attributes& attributes) const {
  const bool lustre = traits_.handles == Traits::kLustre;
  if (isSpecial(attributes.type)) {
    if (reachesProjectOfSpecial(traits_)) return readProject(node, traits_, attributes);
    if (lustre) attributes.project = lustre::projectOfSpecial(node);
    if (traits_.handles == Traits::kSimfs) attributes.project = cachedLustreProject(node).value_or(0);
    if (givesProjectToSpecial(traits_)) attributes.project = projectPassedOnTo(node);
  } else if (const std::optional<uint32_t> cached = lustre ? cachedLustreProject(node) : std::nullopt) {
    attributes.project = *cached;
  } else if (!node.pathOnly()) {
    readProject(node, traits_, attributes);
  } else if (attributes.type == FileType::kDirectory) {
    if (const Node opened = openQuietly(O_RDONLY, [&](int flags) { return node.reopen(flags); }))
      readProject(opened, traits_, attributes);
  }
}

bool Volume::readLayout(const Node& node, FileType type, Layout& layout) const {
  if (traits_.layouts == nullptr) return true;
  const bool online = traits_.layouts->read(node, type, layout);
  // Saving what a directory only inherits would pin it there.
  if (type == FileType::kDirectory && traits_.layouts->showsRootDefault() &&
      node.status(AT_STATX_DONT_SYNC).stx_ino != root_inode_) {
    traits_.layouts->dropInherited(node, layout, root_default_);
  }
  return online;
}

}  // namespace sheaf::posix
