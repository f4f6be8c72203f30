#include "source/identity/identity.h"

#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"
#include "source/identity/filesystem.h"

namespace sheaf::posix {
namespace {

constexpr int kProbeTries = 4;

// A snapshot is named by the filesystem, this mark, its origin, the root's id, kInstanceMark and its instance.
constexpr ByteView kSnapshotMark("\0snapshot\0", 10);

// The filesystem's name as its snapshots have it. ZFS and NFS show a snapshot's own name as part of the device.
Bytes nameInSnapshots(const Volume& volume, const Node& root) {
  Bytes whole = filesystemName(volume, root);
  if (volume.traits().local || volume.mount().device.starts_with("/dev/")) return whole;
  return whole.substr(0, std::min({whole.find('@'), whole.find("/.snap"), whole.find("/.zfs/")}));
}

// The filesystem's name, then the root's id.
class InodeIdentity : public Identity {
 public:
  InodeIdentity(const Volume& volume, const Node* mount) : volume_(volume) {
    if (mount == nullptr || !volume.traits().rebuildsHandles()) return;
    FileHandle handle;
    const ObjectId id = volume.identify(*mount, mount->status(), handle);
    // All processes of a run must come to one answer, so a passing error must not decide it.
    for (int tries = 0; tries < kProbeTries && mount_ == nullptr && !handle.bytes.empty(); ++tries) {
      if (openByHandle(*mount, volume.handleOf(id), O_PATH)) mount_ = mount;
    }
  }

  Trust::Ids trust() const override { return mount_ != nullptr ? Trust::Ids::kOpenable : Trust::Ids::kStable; }
  ObjectId idOf(const Node& node, const Status& status, ByteView /*path*/, FileHandle& handle) const override {
    return volume_.identify(node, status, handle);
  }
  // An overlay lists the numbers of the layers beneath it, and btrfs lists a subvolume by the subvolume's own number.
  uint64_t numberOf(ObjectId id) const override {
    const Traits::Handles handles = volume_.traits().handles;
    return handles == Traits::kOverlay || (handles == Traits::kBtrfs && inodeOf(id) == kBtrfsRootInode) ? 0
                                                                                                        : inodeOf(id);
  }
  Node open(ObjectId id, int flags) const override { return openByHandle(*mount_, volume_.handleOf(id), flags); }

  Bytes source(const Node& root) const override { return filesystemName(volume_, root) + encodedId(root); }
  SourceMatch source_match(const Node& root, ByteView earlier) const override {
    if (earlier.find(kSnapshotMark) != ByteView::npos) {
      return matchAcross(root, earlier.substr(0, earlier.find(kInstanceMark)));
    }
    const Bytes id = encodedId(root);
    if (!earlier.ends_with(id)) return SourceMatch::kOther;
    earlier.remove_suffix(id.size());
    return isSameFilesystem(earlier, filesystemName(volume_, root), volume_.mount()) ? SourceMatch::kSame
                                                                                     : SourceMatch::kOther;
  }

 protected:
  Bytes encodedId(const Node& root) const {
    FileHandle unused;
    return encode(idOf(root, root.status(), "", unused));
  }

  // Between a live tree and a snapshot, in either order. `other` ends with its root's id.
  SourceMatch matchAcross(const Node& root, ByteView other) const {
    if (volume_.traits().isCeph()) {
      // But ceph-fuse numbers the top of its mount 1, which it does not do in a snapshot.
      const Bytes name = filesystemName(volume_, root);
      const Bytes own = encodedId(root);
      if (other == name + own || other == name + Bytes(kSnapshotMark) + own) return SourceMatch::kSame;
    }
    // On btrfs a snapshot's root has the inode number and the generation that it had in the live tree.
    const Bytes id = encode(decode<ObjectId>(encodedId(root)).low);
    if (volume_.traits().handles == Traits::kBtrfs && !other.ends_with(id)) return SourceMatch::kOther;
    return other.starts_with(nameInSnapshots(volume_, root)) ? SourceMatch::kRenumbered : SourceMatch::kOther;
  }

  const Volume& volume_;
  const Node* mount_ = nullptr;
};

// Where the root's id may change, a source is named by the filesystem, the root's path in it and then the id.
// Release 0.2.0 wrote no path, and so no kPathMark.
constexpr ByteView kPathMark("\0path\0", 6);

Bytes placeOf(const Volume& volume, const Node& root) {
  return Bytes(kPathMark) + pathInFilesystem(volume, root) + '\0';
}

SourceMatch matchByPlace(const Volume& volume, const Node& root, ByteView earlier, ByteView now) {
  if (earlier == now) return SourceMatch::kSame;
  const Bytes name = filesystemName(volume, root);
  const size_t mark = earlier.find(kPathMark);
  if (mark == ByteView::npos) return earlier.starts_with(name) ? SourceMatch::kRenumbered : SourceMatch::kOther;
  if (!isSameFilesystem(earlier.substr(0, mark), name, volume.mount())) return SourceMatch::kOther;
  if (earlier.substr(mark) == now.substr(name.size())) return SourceMatch::kSame;
  return earlier.substr(mark).starts_with(placeOf(volume, root)) ? SourceMatch::kRenumbered : SourceMatch::kOther;
}

class FidIdentity : public InodeIdentity {
 public:
  FidIdentity(const Volume& volume, const Node* mount) : InodeIdentity(volume, mount) {
    const std::string path = volume.mount().point + "/.lustre/fid";
    if (mount_ != nullptr) by_fid_ = Node(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH);
    if (by_fid_ && by_fid_.mountId() != volume.mount().id) by_fid_ = {};
  }

  Node openDetached(ObjectId id, int flags) const override {
    if (!by_fid_) return open(id, flags);
    return by_fid_.open(fmt::format("[{:#x}:{:#x}:{:#x}]", id.high, id.low >> 32, id.low & UINT32_MAX).c_str(), flags);
  }

  // The client folds a FID into 64 bits in this way. The lowest sequences are the inode numbers of old servers.
  uint64_t numberOf(ObjectId id) const override {
    if (id.high <= UINT32_MAX) return id.high;
    return (id.high << 24) + (id.high >> 24 & 0xffffff0000) + (id.low >> 32);
  }
  // A metadata server's sequence has far fewer than 2^24 objects.
  ObjectId withNumber(uint32_t /*volume*/, uint64_t number) const override {
    return {number >> 24, (number & 0xffffff) << 32};
  }
  // `lfs migrate -m` does.
  bool renumbers() const override { return true; }

  Bytes source(const Node& root) const override {
    return filesystemName(volume_, root) + placeOf(volume_, root) + encodedId(root);
  }
  SourceMatch source_match(const Node& root, ByteView earlier) const override {
    return matchByPlace(volume_, root, earlier, source(root));
  }

 private:
  Node by_fid_;
};

// The file handles of two snapshots differ, and on btrfs so does the subvolume.
class SnapshotIdentity : public InodeIdentity {
 public:
  SnapshotIdentity(const Volume& volume, SnapshotNames names)
      : InodeIdentity(volume, nullptr), names_(std::move(names)) {}

  ObjectId idOf(const Node& node, const Status& status, ByteView /*path*/, FileHandle& handle) const override {
    // No handle is kept: to another client of ceph-fuse it would name another snapshot.
    if (isOfCeph()) return volume_.identifyOriginal(node, status);
    if (volume_.traits().handles != Traits::kBtrfs) {
      return makeId(Volume::kOwn, status.stx_ino,
                    volume_.generationWithoutHandle(node, status) ^ (status.stx_mode & S_IFMT));
    }
    const ObjectId id = volume_.identify(node, status, handle);
    const auto lasting = names_.volumes.find(volumeOf(id));
    return makeId(lasting != names_.volumes.end() ? lasting->second : volumeOf(id), inodeOf(id),
                  static_cast<uint32_t>(id.low));
  }
  uint64_t numberListed(uint64_t shown) const override { return isOfCeph() ? volume_.traits().untagged(shown) : shown; }

  Bytes source(const Node& root) const override {
    return nameInSnapshots(volume_, root) + Bytes(kSnapshotMark) + names_.origin + encodedId(root) +
           Bytes(kInstanceMark) + names_.instance;
  }
  SourceMatch source_match(const Node& root, ByteView earlier) const override {
    if (areSnapshotsOfOneTree(earlier, source(root))) return SourceMatch::kSame;
    // Up to release 0.6.0, a snapshot of CephFS had no instance, and other ids.
    const bool is_across =
        earlier.find(kSnapshotMark) == ByteView::npos || (isOfCeph() && earlier.ends_with(kInstanceMark));
    return is_across ? matchAcross(root, earlier) : SourceMatch::kOther;
  }

 private:
  bool isOfCeph() const { return volume_.traits().isCeph() && !names_.instance.empty(); }

  SnapshotNames names_;
};

class PathIdentity : public Identity {
 public:
  PathIdentity(const Volume& volume, RootKind root) : volume_(volume), root_(root) {}

  Trust::Ids trust() const override { return Trust::Ids::kByPath; }
  // The entries of one directory get close ids.
  ObjectId idOf(const Node& /*node*/, const Status& status, ByteView path, FileHandle& /*handle*/) const override {
    const size_t slash = path.rfind('/');
    const auto directory = static_cast<uint32_t>(XXH3_64bits(path.data(), slash == ByteView::npos ? 0 : slash));
    return {uint64_t{volume_.number()} << 32 | directory,
            XXH3_64bits_withSeed(path.data(), path.size(), status.stx_mode & S_IFMT)};
  }
  uint64_t numberOf(ObjectId /*id*/) const override { return 0; }
  uint64_t numberListed(uint64_t /*shown*/) const override { return 0; }

  Bytes source(const Node& root) const override {
    return filesystemName(volume_, root) + (root_ == RootKind::kView ? Bytes(kPathMark) : placeOf(volume_, root));
  }
  SourceMatch source_match(const Node& root, ByteView earlier) const override {
    if (root_ == RootKind::kView) return earlier.starts_with(source(root)) ? SourceMatch::kSame : SourceMatch::kOther;
    const bool was_view = earlier == filesystemName(volume_, root) + Bytes(kPathMark);
    return was_view ? SourceMatch::kSame : matchByPlace(volume_, root, earlier, source(root));
  }

 private:
  const Volume& volume_;
  RootKind root_;
};

}  // namespace

std::unique_ptr<Identity> inodeIdentity(const Volume& volume, const Node* mount) {
  return std::make_unique<InodeIdentity>(volume, mount);
}

std::unique_ptr<Identity> fidIdentity(const Volume& volume, const Node* mount) {
  return std::make_unique<FidIdentity>(volume, mount);
}

std::unique_ptr<Identity> snapshotIdentity(const Volume& volume, SnapshotNames names) {
  return std::make_unique<SnapshotIdentity>(volume, std::move(names));
}

std::unique_ptr<Identity> pathIdentity(const Volume& volume, RootKind root) {
  return std::make_unique<PathIdentity>(volume, root);
}

ByteView filesystemIn(ByteView identity, ObjectId root) {
  if (const Bytes id = encode(root); identity.ends_with(id)) identity.remove_suffix(id.size());
  return identity.substr(0, std::min(identity.find(kSnapshotMark), identity.find(kPathMark)));
}

}  // namespace sheaf::posix
