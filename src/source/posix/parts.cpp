#include "source/posix/parts.h"

#include <sys/statfs.h>

#include "posix/dispatcher.h"
#include "posix/listing.h"
#include "posix/mount_identity.h"
#include "posix/rights.h"
#include "source/changes/fanotify.h"
#include "source/changes/lustre.h"
#include "source/identity/filesystem.h"
#include "source/posix/caveats.h"
#include "source/simfs/change_log.h"

namespace sheaf::posix {
namespace {

// A filter of system calls may refuse them.
bool givesHandles(const Volume& volume, const Node& node) {
  FileHandle handle;
  volume.identify(node, node.status(), handle);
  return !handle.bytes.empty();
}

bool tellsDataVersions(const Node& root) {
  if (askDataVersion(root)) return true;
  if (errno != ENOTTY && errno != ENOSYS && errno != ENOTSUP && errno != EINVAL) refuseErrno();
  return false;
}

// An overlay of several filesystems, unless it has `xino`, shows each layer's own numbers for files, which then repeat,
// and draws a directory's anew whenever it loads it. That is also when a listing shows another number than the status.
bool hasLastingNumbers(const Volume& volume, const Node& node) {
  if (volume.traits().handles != Traits::kOverlay) return volume.traits().known;
  const Node directory = volume.number() == Volume::kOwn
                             ? node.open(".", O_RDONLY | O_DIRECTORY)
                             : Node(::open(volume.mount().point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY);
  return directory && listedNumberOf(directory) == directory.status().stx_ino;
}

// `root` is null unless objects may be opened by id.
std::unique_ptr<Identity> chooseIdentity(const Volume& volume, const Node& node, const Node* root) {
  if (!hasLastingNumbers(volume, node)) return pathIdentity(volume);
  if (volume.traits().handles == Traits::kLustre && volume.number() == Volume::kOwn && givesHandles(volume, node)) {
    return fidIdentity(volume, root);
  }
  return inodeIdentity(volume, root);
}

// `root` is null below another mount, where walkers may not have the same directory to ask.
std::unique_ptr<Versions> chooseVersions(const Volume& volume, const Node* root, const std::optional<Making>& making) {
  const Traits& traits = volume.traits();
  if (traits.in_memory || traits.image || traits.handles == Traits::kOverlay) return hashedVersions(volume, making);
  // Every Lustre has data versions, but tells none for a directory.
  if (traits.data_versions && (traits.handles == Traits::kLustre || (root != nullptr && tellsDataVersions(*root)))) {
    return dataVersions(volume);
  }
  return timeVersions(volume, making);
}

}  // namespace

Parts::Parts(const Node& root, const Mount& mount, const Traits& traits, const SourceOptions& options)
    : volume(root, mount, traits), recall(options.recall), view(probeView(volume, root, options.view)) {
  // The next image may have other bytes under the same status.
  const bool frozen = view && view->frozen && !traits.image;
  // A snapshot of a whole device has the handles of its original.
  const bool in_snapshot = view && (view->names || !traits.rebuildsHandles());
  // An id does not tell which mount it is on, and where nothing is renamed, a path is as good.
  const bool by_id = !options.cross_mounts && !frozen;
  if (!in_snapshot) {
    identity = chooseIdentity(volume, root, by_id ? &root : nullptr);
  } else if (hasLastingNumbers(volume, root)) {
    identity = snapshotIdentity(volume, view->names.value_or(SnapshotNames{}));
  } else {
    identity = pathIdentity(volume, RootKind::kView);
  }
  const std::optional<Making> making = view ? std::optional(view->making) : std::nullopt;
  versions = frozen ? frozenVersions(volume, *making) : chooseVersions(volume, &root, making);
}

Parts::Parts(const Node& node, const Mount& mount, uint64_t name, bool recall, uint32_t former_volume)
    : volume(node, mount, traitsOf(mount.type), name),
      recall(recall),
      former_volume(former_volume),
      identity(chooseIdentity(volume, node, nullptr)),
      versions(chooseVersions(volume, nullptr, std::nullopt)) {
  if (canTurnBare()) std::ignore = Dispatcher::guarded([&] { landmarks = Landmarks::sizeOf(node); });
}

bool Parts::canTurnBare() const {
  return identity->trust() == Trust::Ids::kByPath || traits().handles == Traits::kOverlay;
}

bool Parts::hasTurnedBare() const {
  if (!landmarks) return false;
  const Node top(::open(volume.mount().point.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH);
  return top && top.mountId() == volume.mount().id && (!landmarks->fitsSizeOf(top) || isEmpty(top));
}

std::unique_ptr<ChangeLog> openChanges(const Parts& parts, const Node& root) {
  if (parts.identity->trust() != Trust::Ids::kOpenable) return nullptr;
  if (parts.traits().handles == Traits::kSimfs) {
    // The log misses writes through handles that are open, so the times would not do.
    if (parts.versions->trust() != Trust::Versions::kExact) return nullptr;
    return openSimfsChangeLog(parts.volume.mount().device, [](simfs::Id id) { return makeId(Volume::kOwn, id, 0); });
  }
  if (parts.traits().handles == Traits::kLustre) {
    std::unique_ptr<LustreDevices> devices = openLustreDevices(parts.volume.mount());
    if (!devices) return nullptr;
    return makeLustreLog(std::move(devices), std::make_unique<LustreNames>(parts.volume, *parts.identity));
  }
  // fanotify sees only what this kernel does.
  return parts.traits().local ? openFanotifyLog(root, parts.volume) : nullptr;
}

void describeOrigin(const Parts& parts, const Node& root, SourceInfo& info) {
  const Traits& traits = parts.traits();
  // The roots of all such filesystems have one id.
  const bool one_root = traits.handles == Traits::kLustre || traits.handles == Traits::kSimfs;
  const Bytes name = filesystemName(parts.volume, root);
  const bool nameless = name == parts.volume.mount().type + ":";
  // An overlay's top is known by the upper layer alone, and is there also when the lower one's disk is not.
  const bool overlay = traits.handles == Traits::kOverlay && isMountRoot(root, root.status());
  // A top has the same number in every share, and only a disk's UUID or an NFS handle says whose it is.
  const Mount& mount = parts.volume.mount();
  const bool is_told =
      traits.local || traits.image || mount.device.starts_with("/dev/") || mount.type.starts_with("nfs");
  const Status status = root.status();
  const bool is_top =
      parts.view ? traits.isCeph() && traits.untagged(status.stx_ino) == kCephRootInode : isMountRoot(root, status);
  info.ids_tell_shares = traits.known && !is_told && !one_root && is_top;
  info.identity_is_weak = info.ids_tell_shares || one_root || nameless || overlay || traits.image ||
                          parts.identity->trust() == Trust::Ids::kByPath;
  info.caveats = caveatsOf(parts.volume, root);
  if (const CephSnapshot* snapshot = parts.cephSnapshot();
      snapshot && snapshot->hidesQuotas() && !snapshot->reachesLiveTree())
    info.caveats.emplace_back(
        "quotas are not saved, since the kernel's client shows none in a snapshot that is mounted by itself");
  info.trust.all_xattrs &= !hidesXattrs(parts.volume, root);
  info.root_is_frozen = parts.versions->trust() == Trust::Versions::kFrozen;
  if (parts.missesYoungWrites()) info.undated_writes = SourceInfo::kYoungFiles;
  if (traits.times.miss_writes) info.undated_writes = SourceInfo::kAnyFile;
  if (one_root) info.birth = birthOf(parts.volume, root);
  if (struct statfs about{}; traits.local && ::fstatfs(root.fd(), &about) == 0 && about.f_files > 0)
    info.inodes = about.f_files - about.f_ffree;
  const std::string& device = mount.device;
  if (const size_t colon = device.rfind(':'); colon != std::string::npos) info.server = device.substr(0, colon);
}

Trust trustOf(const Parts& parts, const ChangeLog* log, const SourceOptions& options) {
  Trust trust{.ids = parts.identity->trust(), .all_xattrs = seesTrustedXattrs()};
  if (!options.cross_mounts) trust.versions = parts.versions->trust();
  if (log != nullptr) trust.changes = log->persistent() ? Trust::Changes::kLasting : Trust::Changes::kThisRun;
  return trust;
}

}  // namespace sheaf::posix
