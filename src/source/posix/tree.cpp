#include "source/posix/tree.h"

#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/statfs.h>

#include "base/codec.h"
#include "posix/dispatcher.h"

namespace sheaf::posix {
namespace {

// Where a snapshot's original had a subvolume, btrfs shows an empty directory. All have this number.
constexpr uint64_t kBtrfsStubInode = 2;

// Handle::hint. A file handle or an id survives renames, but its failure says nothing: the kernel turns every error
// into ESTALE. So the name has the last word.
struct Hint {
  std::optional<ObjectId> parent;  // where ids can be opened; `path` is then the name in it
  Bytes path;
  FileHandle handle;
};

// Whatever keeps an object from being read, it can still be located.
template <typename Open>
Node openAs(Opening opening, int gone_error, Open open) {
  if (!opening.locate_only && (opening.type == FileType::kRegular || opening.type == FileType::kDirectory)) {
    Node node = openQuietly(opening.type == FileType::kDirectory ? O_RDONLY | O_DIRECTORY : O_RDONLY, open);
    if (node || errno == gone_error || errno == ENOENT) return node;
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
  root_.node = checked(Node(::open(options.location.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY));
  const Node& node = root_.node;
  root_.status = node.status();
  root_path_ = node.realPath();
  const Mount mount = mountOf(root_.status);
  root_.parts = &own_.emplace(node, mount, traits != nullptr ? *traits : traitsOf(mount.type), options);
  FileHandle handle;
  root_.handle.id = own_->identity->idOf(node, root_.status, "", handle);
  opens_handles_ = !handle.bytes.empty() && openByHandle(node, handle, O_PATH);
  opens_by_id_ = own_->identity->trust() == Trust::Ids::kOpenable;
  if (!opens_by_id_) root_.handle.hint = encode(Hint{});
  if (opens_by_id_ && own_->traits().local) quiet_mount_ = quietCopy(node);
}

Found Tree::find(const Found& directory, const Bytes& name, Opening opening) const {
  if (!opens_by_id_) return findIn(directory.node, name, joinPath(directory.path, name), opening);
  Found found = findIn(directory.node, name, {}, opening);
  found.handle = handleAt(directory, name, found.handle.id);
  return found;
}

Found Tree::findIn(const Node& directory, const Bytes& name, Bytes path, Opening opening) const {
  if (!isPlainName(name)) refuse(Outcome::kAbsent);
  // A mount is only located at first: opening it could hang on its server, or set off an automount.
  Node node = openAs(opening, ENOENT, [&](int flags) {
    return directory.open(name.c_str(), flags, 0, (flags & O_PATH) != 0 ? 0 : RESOLVE_NO_XDEV);
  });
  // ELOOP: another machine has just moved a directory here that this one still takes for an ancestor. That
  // is no different from a move that came just after the listing.
  if (!node && (errno == ENOENT || errno == ELOOP)) refuse(Outcome::kAbsent);
  return describe(checked(std::move(node)), std::move(path), /*by_name=*/true);
}

Found Tree::find(const Handle& handle, Opening opening) const {
  if (handle.id == root_.handle.id) return findByPath(handle.id, "", opening);
  if (!opens_by_id_) return findByHint(handle, opening);
  Found found = isForeign(handle.id) ? findMountPoint(handle.id) : findById(handle, opening);
  found.handle.hint = handle.hint;
  return found;
}

Found Tree::findById(const Handle& handle, Opening opening) const {
  const Identity& identity = *own_->identity;
  Hint hint = handle.hint.empty() ? Hint() : decode<Hint>(handle.hint);
  const auto place = hint.parent ? std::optional(Place{*hint.parent, std::move(hint.path)}) : std::nullopt;
  Found found;
  if (place && opening.type == FileType::kDirectory && findAt(*place, handle.id, opening, found).ok()) return found;

  const auto open = [&] {
    return openAs(opening, ESTALE, [&](int flags) { return identity.openDetached(handle.id, flags); });
  };
  Node node = open();
  // A passing error is stale too.
  if (!node && errno == ESTALE) node = open();
  if (node) {
    found = describe(std::move(node), {}, /*by_name=*/false);
    if (found.handle.id != handle.id) refuse(Outcome::kAbsent);
    return found;
  }
  if (errno != ESTALE && errno != ENOENT) refuseErrno();
  // And so is an inode that cannot be read. It is dead only if its name has gone with it.
  if (!place) refuse(Outcome::kAbsent);
  const Outcome outcome = findAt(*place, handle.id, opening, found);
  if (outcome.ok()) return found;
  if (!outcome.gone()) throw Refusal{outcome};
  refuse(outcome.code == Outcome::kDeleted && !identity.renumbers() ? Outcome::kDeleted : Outcome::kAbsent);
}

// kDeleted if the directory no longer has the object under that name, and kAbsent if the directory cannot be found.
Outcome Tree::findAt(const Place& place, ObjectId id, Opening opening, Found& found) const {
  const bool in_root = place.parent == root_.handle.id;
  const Node parent = in_root ? Node() : own_->identity->open(place.parent, O_PATH | O_DIRECTORY);
  if (!in_root && !parent) return {Outcome::kAbsent};
  const Outcome outcome =
      Dispatcher::guarded([&] { found = findIn(in_root ? root_.node : parent, place.name, {}, opening); });
  return outcome.gone() || (outcome.ok() && found.handle.id != id) ? Outcome{Outcome::kDeleted} : outcome;
}

Found Tree::findMountPoint(ObjectId id) const {
  for (const Mount& mount : listMounts()) {
    if (mount.point.starts_with(root_path_) && mountPointId(mount.point) == id) {
      return findByPath(id, Bytes(relative(mount.point)), FileType::kUnknown);
    }
  }
  refuse(Outcome::kAbsent);
}

Found Tree::findByHint(const Handle& handle, Opening opening) const {
  const Hint hint = handle.hint.empty() ? Hint{.parent = ObjectId()} : decode<Hint>(handle.hint);
  if (hint.parent) {
    fail(Fault::kUnavailable,
         "the run opens files by their ids, which this process may not: go on as the user who began it");
  }
  if (!hint.handle.bytes.empty()) {
    if (Node node = openAs(opening, ESTALE, [&](int flags) { return openByHandle(root_.node, hint.handle, flags); })) {
      Found found;
      const Outcome outcome =
          Dispatcher::guarded([&] { found = describe(std::move(node), hint.path, /*by_name=*/false); });
      if (outcome.ok() && found.handle.id == handle.id) return found;
    }
  }
  return findByPath(handle.id, hint.path, opening);
}

Found Tree::findByPath(ObjectId id, const Bytes& path, Opening opening) const {
  if (isForeign(id) && !cross_mounts_) opening = FileType::kUnknown;
  Node node = openAs(opening, ENOENT, [&](int flags) { return root_.node.openBeneath(path, flags); });
  if (!node && (errno == ENOENT || errno == ENOTDIR || errno == ELOOP)) refuse(Outcome::kAbsent);
  Found found = describe(checked(std::move(node)), path, !path.empty());
  if (found.handle.id != id) refuse(Outcome::kAbsent);
  return found;
}

Handle Tree::handleAt(const Found& directory, ByteView name, ObjectId id) const {
  if (opens_by_id_) return handleAt(id, {directory.handle.id, Bytes(name)});
  return {id, encode(Hint{.path = joinPath(directory.path, name)})};
}

Handle Tree::handleAt(ObjectId id, const Place& place) { return {id, encode(Hint{place.parent, place.name})}; }

ObjectId Tree::parentOf(const Handle& directory) const {
  const Node child = own_->identity->open(directory.id, O_PATH | O_DIRECTORY);
  if (!child && errno == ESTALE) refuse(Outcome::kAbsent);
  if (!child) refuseErrno();
  Node node = child.open("..", O_PATH | O_DIRECTORY);
  // Of a directory that lies outside what the mount shows, the kernel says ENOENT.
  if (!node && errno == ENOENT) refuse(Outcome::kMountPoint);
  const Found parent = describe(checked(std::move(node)), {}, /*by_name=*/false);
  if (parent.parts == nullptr || parent.handle.id == directory.id) refuse(Outcome::kMountPoint);
  return parent.handle.id;
}

Found Tree::describe(Node node, Bytes path, bool by_name) const {
  Found found{.node = std::move(node), .path = std::move(path)};
  found.parts = partsOf(found);
  FileHandle handle;
  if (found.parts == nullptr) {
    found.handle.id = mountPointId(found.node.realPath());
  } else {
    const Traits& traits = found.parts->traits();
    if (!traits.local && !(by_name && traits.fresh_lookups)) found.status = found.node.status(AT_STATX_FORCE_SYNC);
    // Deleted, and only held open by someone. Some network filesystems count no links at all.
    if (found.status.stx_nlink == 0 && traits.local) refuse(by_name ? Outcome::kAbsent : Outcome::kDeleted);
    if (found.status.stx_nlink == 0 && !by_name && traits.known) refuse(Outcome::kAbsent);
    found.handle.id = found.parts->identity->idOf(found.node, found.status, found.path, handle);
  }
  if (!opens_handles_ || found.parts != root_.parts) handle = {};
  if (!opens_by_id_) found.handle.hint = encode(Hint{.path = found.path, .handle = std::move(handle)});
  return found;
}

// Fills the status without asking a server, since this may be a mount whose server is gone.
const Parts* Tree::partsOf(Found& found) const {
  const Outcome outcome = Dispatcher::guarded([&] { found.status = found.node.status(AT_STATX_DONT_SYNC); });
  if (!outcome.ok()) {
    // A user's private FUSE mount refuses even root. It cannot be crossed either.
    const bool is_private = outcome.error == EACCES;
    if ((cross_mounts_ && !is_private) || found.node.mountId() == root_.status.stx_mnt_id) throw Refusal{outcome};
    found.status = {.stx_nlink = 1, .stx_mode = S_IFDIR | S_IRWXU};
    return nullptr;
  }
  const Parts* parts = root_.parts;
  if (found.status.stx_mnt_id != root_.status.stx_mnt_id) {
    if (!cross_mounts_) return nullptr;
    const std::lock_guard lock(mutex_);
    if (watch_.changed()) mounted_.clear();
    const Parts*& known = mounted_[found.status.stx_mnt_id];
    if (known == nullptr) {
      const Mount mount = mountOf(found.status);
      const uint32_t number = foreignVolume(relative(mount.point));
      known = &crossed_.try_emplace({mount.point, mount.type, mount.device}, found.node, mount, number, own_->recall)
                   .first->second;
    }
    parts = known;
  }
  return parts->traits().handles == Traits::kBtrfs && found.status.stx_ino == kBtrfsStubInode ? nullptr : parts;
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
  return quiet_mount_ ? openByHandle(quiet_mount_, own_->volume.handleOf(found.handle.id), O_PATH) : Node();
}

void Tree::probe() const { root_.node.status(AT_STATX_FORCE_SYNC); }

void Tree::probeFully() const {
  probe();
  struct statfs about;
  checked(::fstatfs(root_.node.fd(), &about));
  const Node own = checked(openQuietly(O_RDONLY | O_DIRECTORY, [&](int flags) { return root_.node.open(".", flags); }));
  // An ext4 that has shut down still shows what it has cached, but no xattr.
  if (own_->traits().local) own.xattr(kDefaultAcl);
}

}  // namespace sheaf::posix
