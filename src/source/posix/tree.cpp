#include "source/posix/tree.h"

#include <linux/openat2.h>
#include <sys/mount.h>

#include "base/codec.h"

namespace sheaf::posix {
namespace {

// Where a snapshot's original had a subvolume, btrfs shows an empty directory. All have this number.
constexpr uint64_t kBtrfsStubInode = 2;

// Handle::hint, where ids are not enough. A file handle survives renames, but its failure says nothing:
// the kernel turns a server's every error into ESTALE. So the path has the last word.
struct Hint {
  Bytes path;
  FileHandle handle;
};

// Whatever keeps an object from being read, it can still be located.
template <typename Open>
Node openAs(FileType type, int gone_error, Open open) {
  if (type == FileType::kRegular || type == FileType::kDirectory) {
    Node node = openQuietly(type == FileType::kDirectory ? O_RDONLY | O_DIRECTORY : O_RDONLY, open);
    if (node || errno == gone_error) return node;
  }
  return open(O_PATH);
}

// A private copy of the mount that keeps no access times. O_NOATIME does not cover symlinks.
Node quietCopy(const Node& directory) {
  const Node copy(::open_tree(directory.fd(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC), O_PATH);
  mount_attr change{.attr_set = MOUNT_ATTR_NOATIME, .attr_clr = MOUNT_ATTR__ATIME};
  if (!copy || ::mount_setattr(copy.fd(), "", AT_EMPTY_PATH, &change, sizeof change) != 0) return {};
  return copy.open(".", O_RDONLY | O_DIRECTORY);
}

}  // namespace

Tree::Tree(const SourceOptions& options, const Traits* traits) : cross_mounts_(options.cross_mounts) {
  Node node(::open(options.location.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY);
  if (!node) failSystem("cannot open the source " + options.location);
  try {
    root_.status = node.status();
    root_path_ = node.realPath();
    const Mount mount = mountOf(root_.status);
    root_.volume =
        &volumes_.try_emplace(mount.id, node, mount, traits != nullptr ? *traits : traitsOf(mount.type)).first->second;
    FileHandle handle;
    root_.handle.id = volume().identify(node, root_.status, handle);
    opens_handles_ = !handle.bytes.empty() && openByHandle(node, handle, O_PATH);
    opens_by_id_ = opens_handles_ && !cross_mounts_ && volume().traits().rebuildsHandles() &&
                   openByHandle(node, volume().handleOf(root_.handle.id), O_PATH);
    if (!opens_by_id_) root_.handle.hint = encode(Hint{});
    if (opens_by_id_) quiet_mount_ = quietCopy(node);
    root_.node = std::move(node);
  } catch (const Refusal& refusal) {
    failSystem("cannot examine the source " + options.location, refusal.outcome.error);
  }
}

Found Tree::find(const Found& directory, const Bytes& name, FileType type) const {
  if (!isPlainName(name)) refuse(Outcome::kAbsent);
  // A mount is only located at first: opening it could hang on its server, or set off an automount.
  Node node = openAs(type, ENOENT, [&](int flags) {
    return directory.node.open(name.c_str(), flags, 0, (flags & O_PATH) != 0 ? 0 : RESOLVE_NO_XDEV);
  });
  // ELOOP: another machine has just moved a directory here that this one still takes for an ancestor. That
  // is no different from a move that came just after the listing.
  if (!node && (errno == ENOENT || errno == ELOOP)) refuse(Outcome::kAbsent);
  return describe(checked(std::move(node)), opens_by_id_ ? Bytes() : joinPath(directory.path, name), true);
}

Found Tree::find(const Handle& handle, FileType type) const {
  if (opens_by_id_) return findById(handle.id, type);
  if (handle.id == root_.handle.id) return findByPath(handle.id, "", type);
  if (handle.hint.empty()) refuseErrno(EPERM);
  const auto hint = decode<Hint>(handle.hint);
  if (!hint.handle.bytes.empty()) {
    if (Node node = openAs(type, ESTALE, [&](int flags) { return openByHandle(root_.node, hint.handle, flags); })) {
      try {
        Found found = describe(std::move(node), hint.path, false);
        if (found.handle.id == handle.id) return found;
      } catch (const Refusal&) {
        return findByPath(handle.id, hint.path, type);
      }
    }
  }
  return findByPath(handle.id, hint.path, type);
}

Found Tree::findById(ObjectId id, FileType type) const {
  if (isForeign(id)) {
    for (const Mount& mount : listMounts()) {
      if (mount.point.starts_with(root_path_) && mountPointId(mount.point) == id) {
        return findByPath(id, Bytes(relative(mount.point)), FileType::kUnknown);
      }
    }
    refuse(Outcome::kAbsent);
  }
  const FileHandle handle = volume().handleOf(id);
  Node node = openAs(type, ESTALE, [&](int flags) { return openByHandle(root_.node, handle, flags); });
  if (!node && (errno == ESTALE || errno == ENOENT)) refuse(Outcome::kAbsent);
  Found found = describe(checked(std::move(node)), {}, false);
  if (found.handle.id != id) refuse(Outcome::kAbsent);
  return found;
}

Found Tree::findByPath(ObjectId id, const Bytes& path, FileType type) const {
  if (isForeign(id) && !cross_mounts_) type = FileType::kUnknown;
  Node node = openAs(type, ENOENT, [&](int flags) { return root_.node.openBeneath(path, flags); });
  if (!node && (errno == ENOENT || errno == ENOTDIR || errno == ELOOP)) refuse(Outcome::kAbsent);
  Found found = describe(checked(std::move(node)), path, !path.empty());
  if (found.handle.id != id) refuse(Outcome::kAbsent);
  return found;
}

Handle Tree::handleAt(const Found& directory, ByteView name, ObjectId id) const {
  return {id, opens_by_id_ ? Bytes() : encode(Hint{joinPath(directory.path, name)})};
}

Found Tree::describe(Node node, Bytes path, bool by_name) const {
  Found found{.node = std::move(node), .path = std::move(path)};
  // Asking no server comes first, since this may be a mount whose server is gone.
  const bool local = volume().traits().local;
  found.status = found.node.status(AT_STATX_DONT_SYNC);
  found.volume = volumeOf(found);
  FileHandle handle;
  if (found.volume == nullptr) {
    found.handle.id = mountPointId(found.node.realPath());
  } else {
    const Traits& traits = found.volume->traits();
    if (!(local && traits.local) && !(by_name && traits.fresh_lookups))
      found.status = found.node.status(AT_STATX_FORCE_SYNC);
    // Deleted, and only held open by someone. Some network filesystems count no links at all.
    if (found.status.stx_nlink == 0 && (traits.local || !by_name)) refuse(Outcome::kAbsent);
    found.handle.id = found.volume->identify(found.node, found.status, handle);
  }
  if (!opens_handles_ || found.volume != root_.volume) handle = {};
  if (!opens_by_id_) found.handle.hint = encode(Hint{found.path, std::move(handle)});
  return found;
}

const Volume* Tree::volumeOf(const Found& found) const {
  const Volume* volume = root_.volume;
  if (found.status.stx_mnt_id != root_.status.stx_mnt_id) {
    if (!cross_mounts_) return nullptr;
    const std::lock_guard lock(mutex_);
    auto known = volumes_.find(found.status.stx_mnt_id);
    if (known == volumes_.end()) {
      const Mount mount = mountOf(found.status);
      known =
          volumes_.try_emplace(mount.id, found.node, mount, traitsOf(mount.type), foreignVolume(relative(mount.point)))
              .first;
    }
    volume = &known->second;
  }
  return volume->traits().handles == Traits::kBtrfs && found.status.stx_ino == kBtrfsStubInode ? nullptr : volume;
}

ObjectId Tree::mountPointId(ByteView absolute_path) const {
  return makeId(foreignVolume(relative(absolute_path)), 0, 0);
}

ByteView Tree::relative(ByteView absolute_path) const {
  if (absolute_path.starts_with(root_path_)) absolute_path.remove_prefix(root_path_.size());
  if (absolute_path.starts_with('/')) absolute_path.remove_prefix(1);
  return absolute_path;
}

void Tree::makeReadable(Found& found) {
  if (!found.node.pathOnly()) return;
  Node node = openQuietly(O_RDONLY, [&](int flags) { return found.node.reopen(flags); });
  found.unreadable = node ? 0 : errno;
  if (node) found.node = std::move(node);
}

Node Tree::quietSymlink(const Found& found) const {
  return quiet_mount_ ? openByHandle(quiet_mount_, volume().handleOf(found.handle.id), O_PATH) : Node();
}

}  // namespace sheaf::posix
