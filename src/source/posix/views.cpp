#include "source/posix/views.h"

#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <xxhash.h>

#include <set>

#include "base/codec.h"
#include "base/process.h"
#include "posix/dispatcher.h"
#include "posix/listing.h"
#include "posix/mount_identity.h"
#include "source/identity/filesystem.h"
#include "source/live_rights.h"
#include "source/posix/crossings.h"
#include "source/posix/left_out.h"
#include "source/posix/subvolumes.h"
#include "source/versions/server_clock.h"

namespace sheaf::posix {
namespace {

// In the number of a subvolume within a snapshot. No subvolume's own number is that high, and no foreign one that low.
constexpr uint32_t kNestedBit = 1U << 30;

// What tells a snapshot that cannot change from all others.
struct Instance {
  Bytes name;            // empty if nothing proves that it cannot
  bool of_boot = false;  // it means nothing to another machine, or after a restart
};

// A read-only mount proves nothing, since another mount or a server's other clients may write.
Instance instanceOf(const Node& root, const Mount& mount) {
  const Traits& traits = traitsOf(mount.type);
  const Status status = root.status(AT_STATX_FORCE_SYNC);
  if (const std::optional<Time> made = timeOfCephSnapshot(root, traits))
    return {encode(traits.untagged(status.stx_ino)) + encode(*made)};
  const Bytes top = encode(uint64_t{status.stx_ino}) + encode(timeOf(status.stx_ctime));
  struct statfs about;
  checked(::fstatfs(root.fd(), &about));
  if (mount.type == "zfs") {
    if (mount.device.find('@') == std::string::npos) return {};
    return {top + Bytes(reinterpret_cast<const char*>(&about.f_fsid), sizeof about.f_fsid)};
  }
  if (status.stx_dev_major != 0) {
    if (!mount.takes_no_writes || mount.type == "gfs2" || mount.type == "ocfs2") return {};
    const std::string device = fmt::format("/sys/dev/block/{}:{}/", status.stx_dev_major, status.stx_dev_minor);
    const Bytes used = top + encode(uint64_t{about.f_bfree}) + encode(uint64_t{about.f_ffree});
    if (const std::string uuid = firstLine(device + "dm/uuid"); uuid.starts_with("LVM-")) return {used + uuid};
    const Bytes disk = nameOfDisk(makedev(status.stx_dev_major, status.stx_dev_minor));
    return {disk.empty() ? "" : used + firstLine("/proc/sys/kernel/random/boot_id") + disk, true};
  }
  // The filesystem itself refuses, as it does in its snapshots, whose file handles tell them apart.
  const bool refuses =
      (about.f_flags & ST_RDONLY) == 0 && ::faccessat(root.fd(), ".", W_OK, AT_EACCESS) != 0 && errno == EROFS;
  if (!refuses || !traits.known || mount.type.starts_with("fuse")) return {};
  FileHandle handle;
  Volume(root, mount, traits).identify(root, status, handle);
  return {handle.bytes.empty() ? "" : top + handle.bytes};
}

std::optional<ViewFacts> probeBtrfs(const Node& root, const View& view) {
  const std::optional<Subvolume> own = subvolumeOf(root);
  // A snapshot that can be written to may well be the live tree, as after a rollback.
  if (!own || own->origin.empty() || (!own->read_only && view.path.empty())) return std::nullopt;
  ViewFacts facts{.frozen = own->read_only, .making = {.began = own->made, .ended = own->made}, .uuid = own->uuid};
  SnapshotNames& names = facts.names.emplace(SnapshotNames{.origin = own->origin, .instance = own->uuid});
  names.volumes[own->number] = Volume::kOwn;
  // One can be made writable for a while, but that moves its transaction.
  Bytes transactions = encode(own->transaction);
  std::set<uint32_t> taken;
  for (const Subvolume& nested : subvolumesBelow(root)) {
    const Bytes name = (nested.origin.empty() ? nested.uuid : nested.origin) + nested.path;
    uint32_t volume = XXH3_64bits(name.data(), name.size()) % kNestedBit;
    while (!taken.insert(volume).second) volume = (volume + 1) % kNestedBit;
    names.volumes[nested.number] = volume | kNestedBit;
    transactions = encode(uint64_t{XXH3_64bits(transactions.data(), transactions.size())}) + nested.uuid +
                   encode(nested.transaction);
    facts.frozen &= nested.read_only;
    facts.making.began = std::min(facts.making.began, nested.made);
  }
  if (facts.frozen) names.instance += transactions;
  // btrfs stamps a snapshot when it ends, by a clock that is up to a tick behind.
  facts.making.watched = !view.path.empty() && ageOf(facts.making.began, view.made) < tickOf(facts.making.began);
  if (facts.making.watched) facts.making.began = view.made;
  return facts;
}

bool areOneDirectory(const Status& one, const Status& other) {
  return isOnOneDevice(one, other) && one.stx_ino == other.stx_ino;
}

Node openDirectory(const std::string& path) {
  return checked(Node(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY));
}

// Whether the mount shows the very thing that it covers.
bool isBoundToItself(const Mount& mount, const std::vector<Mount>& mounts) {
  const auto parent = std::ranges::find(mounts, mount.parent, &Mount::id);
  return parent != mounts.end() && showsSameAs(mount, *parent);
}

// Whether the view has what the mount shows, and not only what it covers, such as a stray file.
bool holdsMount(const Node& view, ByteView path, const Mount& mount, const std::vector<Mount>& mounts) {
  const Node placeholder = view.openBeneath(path, O_PATH);
  if (!placeholder || placeholder.mountId() != view.mountId()) return false;
  const Status status = placeholder.status(AT_STATX_DONT_SYNC);
  // A snapshot of it may have been put there.
  const bool subvolume = status.stx_ino == kBtrfsRootInode && mountOf(status).type == "btrfs";
  if (!subvolume && !isBoundToItself(mount, mounts)) return false;
  bool empty = status.stx_size == 0;
  return (S_ISDIR(status.stx_mode) && !Dispatcher::guarded([&] { empty = isEmpty(placeholder); }).ok()) || !empty;
}

// Views do not count, since a subvolume may serve only to hold them.
bool mayHaveOwnEntries(const Node& live, const Bytes& path, const View& view) {
  bool found = false;
  const Outcome outcome = Dispatcher::guarded([&] {
    listAll(checked(live.openBeneath(path, O_PATH)), [&](const DirectoryEntry& entry) {
      const Bytes child = joinPath(path, entry.name);
      if (std::ranges::binary_search(view.snapshots, child)) return true;
      const auto below = std::ranges::lower_bound(view.snapshots, child + '/');
      const bool holds_view = below != view.snapshots.end() && below->starts_with(child + '/');
      found = !holds_view || mayHaveOwnEntries(live, child, view);
      return !found;
    });
  });
  return found || !outcome.ok();
}

// Whether a listing shows it. None shows the folder in which a filer mounts its snapshots.
bool isListed(const Node& live, ByteView path) {
  const auto [above, name] = splitPath(path);
  bool found = false;
  listAll(checked(live.openBeneath(above, O_PATH)), [&](const DirectoryEntry& entry) {
    found = entry.name == name;
    return !found;
  });
  return found;
}

// Whether a walk of the view would miss what the live source has at this path, or take something else for it.
bool lacksPlace(const Node& live, const Node& root, ByteView path) {
  const ByteView above = splitPath(path).first;
  const Node parent = root.openBeneath(above, O_PATH);
  const Node place = root.openBeneath(path, O_PATH);
  if (!place) {
    // The walk meets the same refusal.
    if (errno == EACCES) return false;
    return parent || above.empty() ? isListed(live, path) : lacksPlace(live, root, above);
  }
  const Traits& traits = traitsOf(mountOf(root).type);
  const auto inode = [&](const Node& node) {
    return std::pair(traits.untagged(node.status(AT_STATX_DONT_SYNC).stx_ino), node.birth());
  };
  // A view that is a copy has inodes of its own.
  if (place.mountId() != root.mountId() || inode(root) != inode(live)) return false;
  return inode(parent) != inode(checked(live.openBeneath(above, O_PATH)));
}

void addIfUnplaced(const Node& live, const Node& root, const Bytes& path, bool is_subvolume, View& view) {
  if (liesInAnother(path, view)) return;
  bool lacks = true;
  std::ignore = Dispatcher::guarded([&] { lacks = lacksPlace(live, root, path); });
  if (lacks) view.unplaced[path] = is_subvolume && mayHaveOwnEntries(live, path, view);
}

// What has just left its path gets an anchor that nothing matches.
void addAnchors(const Node& live, View& view) {
  const Traits& traits = traitsOf(mountOf(live).type);
  if (!hasLastingNumbers(traits)) return;
  view.anchors[""] = anchorOf(live, {}, /*is_subvolume=*/false, traits.local);
  for (const Bytes& path : view.mounts) {
    if (liesInAnother(path, view)) continue;
    const auto [above, name] = splitPath(path);
    const Outcome outcome = Dispatcher::guarded([&] {
      const Node directory = checked(live.openBeneath(above, O_PATH));
      view.anchors[path] = anchorOf(directory, name, view.subvolumes.contains(path), traits.local);
    });
    if (outcome.error == ENOENT) view.anchors[path] = "";
  }
}

// Returns all subvolumes below the source that are no views, in order.
std::vector<Bytes> addLackingSubvolumes(const Node& live, const Node& root, View& view) {
  const std::optional<Subvolume> source = subvolumeOf(live);
  const std::optional<Subvolume> own = subvolumeOf(root);
  if (!source || !own) return {};
  std::vector<Bytes> paths;
  for (const Subvolume& nested : subvolumesBelow(live, &paths)) {
    const bool is_view = nested.uuid == own->uuid || (nested.read_only && nested.origin == source->uuid);
    (is_view ? view.snapshots : paths).push_back(nested.path);
  }
  for (const Bytes& path : paths) {
    const Node stub = root.openBeneath(path, O_PATH);
    if (!stub || stub.mountId() != root.mountId() || stub.status().stx_ino != kBtrfsStubInode) continue;
    view.mounts.push_back(path);
    view.subvolumes[path] = mayHaveOwnEntries(live, path, view);
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace

bool isOnOneDevice(const Status& one, const Status& other) {
  return one.stx_dev_major == other.stx_dev_major && one.stx_dev_minor == other.stx_dev_minor;
}

std::optional<ViewFacts> probeView(const Volume& volume, const Node& root, const View& view) {
  if (volume.traits().handles == Traits::kBtrfs) {
    if (std::optional<ViewFacts> facts = probeBtrfs(root, view)) return facts;
  }
  if (!view.instance.empty()) {
    const Bytes now = instanceOf(root, volume.mount()).name;
    const bool comparable = view.machine.empty() || view.machine == hostName();
    if (comparable ? now != view.instance : now.empty()) refuseErrno(ENOENT);
  }
  if (const std::optional<Time> made = timeOfCephSnapshot(root, volume.traits())) {
    auto snapshot = std::make_unique<const CephSnapshot>(root, volume.traits(), *made);
    if (snapshot->isRemoved()) refuseErrno(ENOENT);
    // Each client learns of it by itself, so what was written from then on may be of no one instant.
    return ViewFacts{.frozen = true,
                     .making = {.began = *made, .ended = made, .watched = true},
                     .names = SnapshotNames{.instance = encode(*made)},
                     .ceph = std::move(snapshot)};
  }
  if (view.path.empty()) return std::nullopt;
  return ViewFacts{.frozen = !view.instance.empty(), .making = {.began = view.made}};
}

bool isUntouchedSince(const Node& root, Time time) {
  bool untouched = timeOf(root.status().stx_ctime) <= time;
  for (std::vector<Bytes> paths{""}; untouched && !paths.empty();) {
    const Bytes path = std::move(paths.back());
    paths.pop_back();
    const Node directory = checked(root.openBeneath(path, O_PATH | O_DIRECTORY));
    listAll(directory, [&](const DirectoryEntry& entry) {
      const Status status = checked(directory.open(entry.name.c_str(), O_PATH)).status(AT_STATX_DONT_SYNC);
      // What stands for a subvolume that the snapshot lacks has the time of its lookup.
      if (status.stx_mnt_id != root.mountId() || status.stx_ino == kBtrfsStubInode) return true;
      if (S_ISDIR(status.stx_mode)) paths.push_back(joinPath(path, entry.name));
      return untouched = timeOf(status.stx_ctime) <= time;
    });
  }
  return untouched;
}

// What cannot be found out leaves the view a live tree. If it cannot be opened, the backup will say so.
void describeView(View& view, const std::string& source) {
  Node root;
  std::ignore = Dispatcher::runOnPool([&] {
    root = openDirectory(view.path);
    const Instance instance = instanceOf(root, mountOf(root.status()));
    view.instance = instance.name;
    // A volume of that name may be mounted at a fixed path.
    view.is_new = (root.realPath() + '\0' + mountOf(root.status()).device).find(view.name) != std::string::npos;
    if (instance.of_boot) view.machine = hostName();
  });
  std::ignore = Dispatcher::runOnPool([&] {
    const Node live = openDirectory(source);
    view.live = live.realPath();
    if (root && view.instance.empty()) view.is_new |= areOneDirectory(root.status(), live.status());
    const std::vector<Mount> all = listMounts();
    std::vector<Mount> mounts = all;
    std::erase_if(mounts, [&](const Mount& mount) {
      const std::optional<ByteView> path = pathBelow(view.live, mount.point);
      return root && path && (mount.id == root.mountId() || (!path->empty() && holdsMount(root, *path, mount, all)));
    });
    view.mounts = pointsBelow(view.live, mounts);
    view.has_entries = !isEmpty(live);
    if (!root) return;
    const std::vector<Bytes> subvolumes = addLackingSubvolumes(live, root, view);
    std::ranges::sort(view.mounts);
    // First, so that no rename can come between the check of a place and its anchor.
    addAnchors(live, view);
    for (const Bytes& path : view.mounts) addIfUnplaced(live, root, path, /*is_subvolume=*/false, view);
    for (const Bytes& path : subvolumes) addIfUnplaced(live, root, path, /*is_subvolume=*/true, view);
    std::erase_if(view.mounts, [&](const Bytes& path) { return view.unplaced.contains(path); });
  });
}

}  // namespace sheaf::posix
