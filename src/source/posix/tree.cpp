#include "source/posix/tree.h"

#include <absl/strings/str_split.h>
#include <linux/openat2.h>
#include <sys/statfs.h>

#include <algorithm>
#include <climits>
#include <thread>

#include "base/codec.h"
#include "posix/dispatcher.h"
#include "posix/listing.h"
#include "posix/quiet_mount.h"
#include "posix/rights.h"

namespace sheaf::posix {
namespace {

// In a tree that opens by id, a trail starts afresh beyond this, so that handles stay small at any depth.
constexpr size_t kLongestTrail = kKiB;
// Names the subvolumes that a view lacks, as a hash names a crossed mount. It is part of their ids.
constexpr uint64_t kLiveSubvolumes = 0x6c69'7665'7375'6276;

// Whatever keeps an object from being read, it can still be located. That goes even for ENOENT, which a client gives if
// it has the status from a listing, and its server does not know the name.
template <typename Open>
Node openAs(Opening opening, Open open, int gone_error = 0) {
  if (!opening.locate_only && (opening.type == FileType::kRegular || opening.type == FileType::kDirectory)) {
    Node node = openQuietly(opening.type == FileType::kDirectory ? O_RDONLY | O_DIRECTORY : O_RDONLY, open);
    if (node || errno == gone_error || opening.or_nothing) return node;
  }
  return open(O_PATH);
}

ObjectId mountPointId(ByteView path) { return makeId(foreignVolume(path), 0, 0); }

// The table of mounts has a path that is too long for the kernel to tell otherwise.
std::string pointOf(const Node& node) {
  std::string path;
  const Outcome outcome = Dispatcher::guarded([&] { path = node.realPath(); });
  if (outcome.error == ENAMETOOLONG) return mountOf(node.status(AT_STATX_DONT_SYNC)).point;
  if (!outcome.ok()) throw Refusal{outcome};
  return path;
}

// The kernel refuses to look up a directory that it has cached as an ancestor of `directory`, as it does after another
// machine has moved one below its former child. The listing tells which ancestor that is.
Node ancestorNamed(const Node& directory, const Bytes& name) {
  std::optional<uint64_t> number;
  listAll(directory, [&](const DirectoryEntry& entry) {
    if (entry.name == name) number = entry.number;
    return !number;
  });
  if (!number) refuse(Outcome::kAbsent);
  const Status below = directory.status(AT_STATX_DONT_SYNC);
  Node ancestor = directory.open("..", O_PATH);
  for (uint64_t last = below.stx_ino; ancestor; ancestor = ancestor.open("..", O_PATH)) {
    const Status status = ancestor.status(AT_STATX_DONT_SYNC);
    if (status.stx_mnt_id != below.stx_mnt_id || std::exchange(last, status.stx_ino) == status.stx_ino) break;
    if (status.stx_ino == *number) return ancestor;
  }
  refuseErrno(ELOOP);
}

bool mayBeGone(Outcome outcome) {
  return outcome.code == Outcome::kFailed && (outcome.error == ESTALE || outcome.error == ENOENT);
}

}  // namespace

// Handle::hint. A file handle or an id survives renames, but its failure says nothing: the kernel turns every error
// into ESTALE. So the name has the last word.
struct Tree::Hint {
  std::optional<ObjectId> parent;  // where ids can be opened: the directory that has the trail's last name
  Trail trail;
  FileHandle handle;
};

Tree::Tree(const SourceOptions& options, const Traits* traits)
    : cross_mounts_(options.cross_mounts), doubts_nobody_(options.doubts_nobody) {
  root_.node = checked(Node(::open(options.location.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY));
  const Node& node = root_.node;
  root_.status = node.status();
  const Mount mount = mountOf(node);
  crossings_.emplace(node, options);
  left_out_.emplace(node, traitsOf(mount.type), options.view);
  root_.parts = &own_.emplace(node, mount, traits != nullptr ? *traits : traitsOf(mount.type), options);
  FileHandle handle;
  root_.handle.id = own_->identity->idOf(node, root_.status, "", handle);
  root_.trail = {.start = root_.handle.id, .volume = Volume::kOwn};
  opens_handles_ = !handle.bytes.empty() && openByHandle(node, handle, O_PATH);
  opens_by_id_ = own_->identity->trust() == Trust::Ids::kOpenable;
  if (!opens_by_id_) root_.handle.hint = encode(Hint{});
  if (cross_mounts_ && !options.view.subvolumes.empty()) {
    const Node live = checked(left_out_->live().open(".", O_RDONLY | O_DIRECTORY));
    live_subvolumes_.emplace(live, mountOf(live.status()), kLiveSubvolumes, options.recall);
  }
  if (opens_by_id_ && own_->traits().local) quiet_mount_ = quietCopy(node, own_->volume.mount());
}

Trail Tree::trailTo(const Found& directory, ByteView name) const {
  const Trail& above = directory.trail;
  if (!opens_by_id_) return {{}, joinPath(above.path, name), above.volume, above.mount_end};
  if (!above.start) return {directory.handle.id, Bytes(name), above.volume};
  if (above.path.size() > kLongestTrail) return {directory.handle.id, Bytes(name), above.volume, 0, /*far=*/true};
  return {above.start, joinPath(above.path, name), above.volume, 0, above.far};
}

Found Tree::find(const Found& directory, const Bytes& name, Opening opening) const {
  Found found = findIn(directory.node, name, trailTo(directory, name), opening);
  // Its handle would lead to the root, and a walk would never end.
  if (found.handle.id == root_.handle.id && !opens_by_id_) refuseErrno(ENOTUNIQ);
  if (opens_by_id_) found.handle.hint = encode(Hint{directory.handle.id, found.trail});
  return found;
}

Found Tree::findIn(const Node& directory, const Bytes& name, Trail trail, Opening opening) const {
  if (!isPlainName(name)) refuse(Outcome::kAbsent);
  const CephSnapshot::LookUp lookup(own_->cephSnapshot(), "", trail.path);
  // A mount is only located at first: opening it could hang on its server, or set off an automount.
  Node node = openAs(opening, [&](int flags) {
    return directory.open(name.c_str(), flags, 0, (flags & O_PATH) != 0 ? 0 : RESOLVE_NO_XDEV);
  });
  if (!node && errno == ENOENT) {
    if (isLocked(directory, directory.status(AT_STATX_DONT_SYNC))) refuse(Outcome::kHidden, ENOKEY);
    refuse(Outcome::kAbsent);
  }
  if (!node && errno == ENAMETOOLONG && name.size() > NAME_MAX) refuse(Outcome::kAbsent);
  if (!node && errno == ELOOP) node = ancestorNamed(directory, name);
  if (node && cross_mounts_ && left_out_->has(trail.path)) node = left_out_->open(trail.path, O_PATH);
  return describe(checked(std::move(node)), std::move(trail), /*by_name=*/true);
}

Found Tree::find(const Handle& handle, Opening opening) const {
  if (handle.id == root_.handle.id) return findByPath(handle.id, root_.trail, opening);
  if (!opens_by_id_) return findByHint(handle, opening);
  Found found = isForeign(handle.id) ? findMountPoint(handle.id) : findById(handle, opening);
  found.handle.hint = handle.hint;
  return found;
}

Found Tree::findById(const Handle& handle, Opening opening) const {
  const Identity& identity = *own_->identity;
  const Hint hint = handle.hint.empty() ? Hint() : decode<Hint>(handle.hint);
  Found found;
  // What is opened by its id lies on the root's mount, which may have other mounts below it than the path shows.
  if (opening.type == FileType::kDirectory && hint.trail.start == root_.handle.id &&
      crossings_->passesSelfBound(hint.trail.path) &&
      Dispatcher::guarded([&] { found = findByPath(handle.id, hint.trail, opening); }).ok()) {
    return found;
  }
  if (hint.parent && opening.type == FileType::kDirectory && findAt(hint, handle.id, opening, found).ok()) return found;

  // An inode that the kernel has cached opens, and only its status is stale.
  const auto open = [&] {
    Node node = openAs(opening, [&](int flags) { return identity.openDetached(handle.id, flags); }, ESTALE);
    found = describe(checked(std::move(node)), hint.trail, /*by_name=*/false);
  };
  Outcome outcome = Dispatcher::guarded(open);
  // A passing error is stale too.
  if (outcome.error == ESTALE) outcome = Dispatcher::guarded(open);
  if (outcome.ok() && found.handle.id != handle.id) refuse(Outcome::kAbsent);
  if (outcome.ok()) return found;
  if (!mayBeGone(outcome)) throw Refusal{outcome};
  // And so is an inode that cannot be read. It is dead only if its name has gone with it.
  if (!hint.parent) refuse(Outcome::kAbsent);
  outcome = findAt(hint, handle.id, opening, found);
  if (outcome.ok()) return found;
  if (outcome.code == Outcome::kDeleted && identity.renumbers()) refuse(Outcome::kAbsent);
  throw Refusal{outcome};
}

// kDeleted if the directory no longer has the object under that name, and kAbsent if the directory itself is gone.
Outcome Tree::findAt(const Hint& hint, ObjectId id, Opening opening, Found& found) const {
  Node opened;
  const auto directory = [&](ObjectId wanted) -> const Node& {
    if (wanted == root_.handle.id) return root_.node;
    return opened = own_->identity->open(wanted, O_PATH | O_DIRECTORY);
  };
  if (const Node& parent = directory(*hint.parent)) {
    const Bytes name(splitPath(hint.trail.path).second);
    const Outcome outcome = Dispatcher::guarded([&] { found = findIn(parent, name, hint.trail, opening); });
    if (outcome.ok() && found.parts == nullptr) return kCovered;
    if (outcome.gone() || (outcome.ok() && found.handle.id != id)) return {Outcome::kDeleted};
    if (!mayBeGone(outcome) || hint.trail.start == hint.parent) return outcome;
  }
  const Node& start = directory(hint.trail.start);
  if (!start) {
    // No name is left to ask. What a walk from the root has met is not given up on a stale handle's word.
    const Outcome failure{Outcome::kFailed, errno};
    return mayBeGone(failure) && !hint.trail.far ? Outcome{Outcome::kAbsent} : failure;
  }
  return Dispatcher::guarded([&] { found = follow(start, hint.trail, id, opening); });
}

// An id of a mount that another run has crossed leads nowhere, which does not mean that its object is gone.
Found Tree::findMountPoint(ObjectId id) const {
  for (const Bytes& point : crossings_->points()) {
    if (mountPointId(point) == id) return findByPath(id, {.path = point}, FileType::kUnknown);
  }
  throw Refusal{id == makeId(volumeOf(id), 0, 0) ? Outcome{Outcome::kAbsent} : kCovered};
}

Found Tree::findByHint(const Handle& handle, Opening opening) const {
  const Hint hint = handle.hint.empty() ? Hint{.parent = ObjectId()} : decode<Hint>(handle.hint);
  if (hint.parent) {
    fail(Fault::kUnavailable,
         "the run opens files by their ids, which this process may not: go on as the user who began it");
  }
  if (!hint.handle.bytes.empty()) {
    if (Node node = openAs(opening, [&](int flags) { return openByHandle(root_.node, hint.handle, flags); }, ESTALE)) {
      Found found;
      const Outcome outcome =
          Dispatcher::guarded([&] { found = describe(std::move(node), hint.trail, /*by_name=*/false); });
      if (outcome.ok() && found.handle.id == handle.id) return found;
    }
  }
  return findByPath(handle.id, hint.trail, opening);
}

Found Tree::findByPath(ObjectId id, const Trail& trail, Opening opening) const {
  if (isForeign(id) && !cross_mounts_) opening = FileType::kUnknown;
  // No path is followed into a mount that hangs, or that is not to be crossed.
  for (const Bytes& point : crossings_->pointsOnTheWay(trail.path)) {
    Found top{.node = root_.node.openBeneath(point, O_PATH)};
    if (top.node && partsOf(top, /*by_name=*/true) == nullptr && point != trail.path)
      return follow(root_.node, trail, id, opening);
  }
  const CephSnapshot::LookUp lookup(own_->cephSnapshot(), "", trail.path);
  Node node = openAs(opening, [&](int flags) { return openPath(trail.path, flags); });
  if (trail.path.empty()) return describe(checked(std::move(node)), trail, /*by_name=*/false);
  if (node) {
    Found found = describe(std::move(node), trail, /*by_name=*/true);
    if (found.handle.id == id) return found;
  }
  return follow(root_.node, trail, id, opening);
}

Node Tree::openPath(ByteView path, int flags) const {
  return cross_mounts_ && left_out_->holds(path) ? left_out_->open(path, flags) : root_.node.openBeneath(path, flags);
}

// Name by name, to see where the way ends, and why.
Found Tree::follow(const Node& start, const Trail& trail, ObjectId id, Opening opening) const {
  Found found{.trail = {.start = trail.start, .volume = Volume::kOwn}};
  const std::vector<Bytes> names = absl::StrSplit(trail.path, '/');
  for (const Bytes& name : names) {
    if (found.node && (found.parts == nullptr || !S_ISDIR(found.status.stx_mode))) break;
    Trail next = found.trail;
    next.path = joinPath(next.path, name);
    const Opening how = next.path.size() == trail.path.size() ? opening : FileType::kUnknown;
    const Outcome outcome =
        Dispatcher::guarded([&] { found = findIn(found.node ? found.node : start, name, next, how); });
    if (outcome.gone()) break;
    if (!outcome.ok()) throw Refusal{outcome};
  }
  if (found.trail.path == trail.path && found.handle.id == id) return found;
  if (trail.volume == 0) refuse(Outcome::kAbsent);
  if (found.parts != nullptr && found.parts->hasTurnedBare()) refuseErrno(kMountGone);
  // Where the way ends before the object's mount, that has moved with a directory above it, unless it is covered.
  const bool hidden = found.trail.path.size() >= trail.mount_end
                          ? found.trail.volume != trail.volume
                          : crossings_->points().contains(trail.path.substr(0, trail.mount_end));
  if (hidden && cross_mounts_ && found.trail.path.size() >= trail.mount_end && found.trail.mount_end < trail.mount_end)
    refuseErrno(kMountGone);
  if (hidden && cross_mounts_ && opening.type == FileType::kRegular) refuseErrno(kMountCame);
  if (hidden && !cross_mounts_) throw Refusal{kCovered};
  refuse(hidden ? Outcome::kHidden : Outcome::kAbsent);
}

Handle Tree::handleAt(const Found& directory, ByteView name, ObjectId id) const {
  const auto parent = opens_by_id_ ? std::optional(directory.handle.id) : std::nullopt;
  return {id, encode(Hint{parent, trailTo(directory, name)})};
}

Handle Tree::handleAt(ObjectId id, const Place& place, const std::optional<Bytes>& above) const {
  const Trail trail{above ? root_.handle.id : place.parent, joinPath(above.value_or(""), place.name), Volume::kOwn};
  return {id, encode(Hint{place.parent, trail})};
}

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

// `trail` has the mount that is expected, or that of the object's directory.
Found Tree::describe(Node node, Trail trail, bool by_name) const {
  Found found{.node = std::move(node), .trail = std::move(trail)};
  found.parts = partsOf(found, by_name);
  if (S_ISDIR(found.status.stx_mode)) crossings_->requireAttached();
  const uint32_t volume = found.parts != nullptr ? found.parts->volume.number() : 0;
  if (std::exchange(found.trail.volume, volume) != volume) found.trail.mount_end = found.trail.path.size();
  FileHandle handle;
  if (found.parts == nullptr) {
    found.handle.id = mountPointId(crossings_->pathOf(pointOf(found.node)));
  } else {
    const Traits& traits = found.parts->traits();
    if (!traits.local && !(by_name && traits.fresh_lookups)) {
      // This still has the client write back what it holds, which moves the times.
      const bool is_fresh = found.parts->volume.mount().opens_afresh && !found.node.pathOnly() &&
                            (by_name || S_ISDIR(found.status.stx_mode));
      const int sync = is_fresh ? AT_STATX_SYNC_AS_STAT : AT_STATX_FORCE_SYNC;
      const Outcome outcome = Dispatcher::guarded([&] { found.node.refresh(found.status, sync); });
      // The kernel still knew a name of which the server has now said that it is gone.
      if (by_name && outcome.error == ENOENT) refuse(Outcome::kAbsent);
      if (!outcome.ok()) throw Refusal{outcome};
    }
    // Deleted, and only held open by someone. Some network filesystems count no links at all.
    if (found.status.stx_nlink == 0 && traits.local) refuse(by_name ? Outcome::kAbsent : Outcome::kDeleted);
    if (found.status.stx_nlink == 0 && !by_name && traits.known) refuse(Outcome::kAbsent);
    found.handle.id = found.parts->identity->idOf(found.node, found.status, found.trail.path, handle);
  }
  if (!opens_handles_ || found.parts != root_.parts) handle = {};
  if (!opens_by_id_) found.handle.hint = encode(Hint{.trail = found.trail, .handle = std::move(handle)});
  return found;
}

// Fills the status without asking a server, since this may be a mount whose server is gone.
const Parts* Tree::partsOf(Found& found, bool by_name) const {
  const Outcome outcome = Dispatcher::guarded([&] { found.status = found.node.status(AT_STATX_DONT_SYNC); });
  if (!outcome.ok()) {
    // A user's private FUSE mount refuses even root. It cannot be crossed either.
    const bool is_private = outcome.error == EACCES;
    if ((cross_mounts_ && !is_private) || found.node.mountId() == root_.status.stx_mnt_id) throw Refusal{outcome};
    found.status = {.stx_nlink = 1, .stx_mode = S_IFDIR | S_IRWXU};
    return nullptr;
  }
  if (left_out_->isPlaceholder(found.status)) {
    const bool linked = !S_ISDIR(found.status.stx_mode) && found.status.stx_nlink > 1;
    if (!linked || (by_name && left_out_->has(crossings_->pathOf(pointOf(found.node))))) return nullptr;
  }
  if (live_subvolumes_ && found.status.stx_mnt_id == live_subvolumes_->volume.mount().id &&
      left_out_->holds(found.trail.path)) {
    const bool is_view = isOnOneDevice(found.status, root_.status) || left_out_->isSnapshot(found.trail.path);
    return is_view || found.status.stx_ino == kBtrfsStubInode ? nullptr : &*live_subvolumes_;
  }
  // A live mount may have the view's own mounted in it.
  if (cross_mounts_ && found.status.stx_mnt_id == root_.status.stx_mnt_id && left_out_->holds(found.trail.path))
    return nullptr;
  const Parts* parts = root_.parts;
  if (found.status.stx_mnt_id != root_.status.stx_mnt_id && !crossings_->isSelfBound(found.status.stx_mnt_id)) {
    if (!cross_mounts_) return nullptr;
    parts = &crossings_->partsOf(found.node, found.status, [&](const Bytes& path) {
      return describe(checked(openPath(path, O_PATH)), {.path = path}, /*by_name=*/false).handle.id;
    });
  }
  return parts->traits().handles == Traits::kBtrfs && found.status.stx_ino == kBtrfsStubInode ? nullptr : parts;
}

bool Tree::isOfLiveSubvolume(ObjectId id) {
  return isForeign(id) && volumeOf(id) << 1 == volumeOf({kLiveSubvolumes}) << 1;
}

void Tree::makeReadable(Found& found) {
  if (!found.node.pathOnly()) return;
  const auto open = [&] {
    Node node = openQuietly(O_RDONLY, [&](int flags) { return found.node.reopen(flags); });
    found.unreadable = node ? 0 : errno;
    if (node) found.node = std::move(node);
    return found.unreadable != ENOENT;
  };
  if (insist(found, open).gone()) refuse(Outcome::kAbsent);
}

// A client that goes by paths also says ENOENT while the object is elsewhere for a moment.
Outcome Tree::insist(const Found& found, const std::function<bool()>& finds) {
  constexpr int kTries = 24;
  constexpr uint64_t kLongestPauseMicroseconds = 1000;
  for (int tries = 0; tries < kTries; ++tries) {
    if (finds()) return {};
    Status now{};
    const bool has_status = Dispatcher::guarded([&] { now = found.node.status(AT_STATX_FORCE_SYNC); }).ok();
    const bool unchanged = has_status && now.stx_nlink > 0 && versionOf(now) == versionOf(found.status);
    if (!unchanged || found.parts->traits().stale_for > 0s) return {Outcome::kAbsent};
    std::this_thread::sleep_for(randomNumber() % kLongestPauseMicroseconds * 1us);
  }
  return {Outcome::kFailed, ENOENT};
}

Node Tree::quietSymlink(const Found& found) const {
  return quiet_mount_ ? openByHandle(quiet_mount_, own_->volume.handleOf(found.handle.id), O_PATH) : Node();
}

// The private copy has none of the mounts below it.
ObjectId Tree::coveredAt(const Found& directory, const DirectoryEntry& entry) const {
  const Bytes& name = entry.name;
  // A listing shows the number of what a mount covers. That of a subvolume is no inode's.
  if (!opens_by_id_) {
    const ObjectId id = own_->identity->withNumber(volumeOf(directory.handle.id), entry.number);
    const bool tells = entry.number != 0 && own_->identity->numberOf(id) == entry.number;
    return tells && crossings_->points().contains(trailTo(directory, name).path) ? id : ObjectId();
  }
  // A server's filesystem is not kept in use.
  const Node brief = own_->traits().local ? Node() : quietCopy(root_.node, own_->volume.mount());
  if (!quiet_mount_ && !brief) return {};
  const Node parent = openByHandle(brief ? brief : quiet_mount_, own_->volume.handleOf(directory.handle.id), O_PATH);
  const Node covered = parent ? parent.open(name.c_str(), O_PATH | O_DIRECTORY) : Node();
  FileHandle unused;
  return covered ? own_->identity->idOf(covered, covered.status(), "", unused) : ObjectId();
}

void Tree::probe() const {
  crossings_->requireAttached();
  root_.node.status(AT_STATX_FORCE_SYNC);
  // A subvolume that was deleted still has a status, and says of every name that there is none.
  if (own_->traits().local && isRemoved(root_.node)) refuseErrno(ENOENT);
}

void Tree::probeFully() const {
  probe();
  struct statfs about;
  checked(::fstatfs(root_.node.fd(), &about));
  const Node own = checked(openQuietly(O_RDONLY | O_DIRECTORY, [&](int flags) { return root_.node.open(".", flags); }));
  // An ext4 that has shut down still shows what it has cached, ACLs too, but no other xattr.
  if (own_->traits().local) own.xattr("user.any");
}

}  // namespace sheaf::posix
