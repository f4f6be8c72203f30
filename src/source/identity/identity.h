#pragma once

// The part of a mounted source that answers: is this the object that we saw before?
// Calls block, throw Refusal, and may come from several threads.

#include "posix/volume.h"
#include "source/source.h"

namespace sheaf::posix {

class Identity {
 public:
  virtual ~Identity() = default;
  virtual Trust::Ids trust() const = 0;

  // `path` is from the source's root, and empty with kOpenable. Fills `handle` if one leads to the object.
  virtual ObjectId idOf(const Node& node, const Status& status, ByteView path, FileHandle& handle) const = 0;
  // As Source::numberOf().
  virtual uint64_t numberOf(ObjectId id) const = 0;
  // The DirectoryEntry::number for what a listing has shown.
  virtual uint64_t numberListed(uint64_t shown) const { return shown; }
  // The inverse of numberOf(), but for the last four bytes, wherever numberOf() leads back to `number`.
  virtual ObjectId withNumber(uint32_t volume, uint64_t number) const { return makeId(volume, number, 0); }
  // Only with kOpenable. An empty node and errno if it fails; ESTALE may stand for any error.
  virtual Node open(ObjectId /*id*/, int /*flags*/) const { return {}; }
  // For a directory that it has not cached, open() has the kernel search all of the parent for the name. This may do
  // without, and then the node's ".." and the mounts below it cannot be relied on.
  virtual Node openDetached(ObjectId id, int flags) const { return open(id, flags); }
  // Whether an object can be given a new id, so that the death of an id is not that of its object.
  virtual bool renumbers() const { return false; }

  // As SourceInfo::identity and Source::source match(), for a source whose root is `root`.
  virtual Bytes source(const Node& root) const = 0;
  virtual SourceMatch source_match(const Node& root, ByteView earlier) const = 0;
};

// The arguments of these must outlive the result.

// Inode numbers with their generations. With `mount`, an open directory on it, objects are opened by id if a probe
// agrees.
std::unique_ptr<Identity> inodeIdentity(const Volume& volume, const Node* mount);
// Lustre's FIDs, likewise. They are opened through .lustre/fid where the mount has that.
std::unique_ptr<Identity> fidIdentity(const Volume& volume, const Node* mount);
// What btrfs or CephFS tells of a snapshot.
struct SnapshotNames {
  Bytes origin;    // tells its tree from others
  Bytes instance;  // and it from the other snapshots of that tree
  // For its subvolume and those within it, volumes that are the same in the next snapshot.
  std::map<uint32_t, uint32_t> volumes;
};
// Inode numbers, the same in every snapshot of one tree. On CephFS they are the live tree's ids.
std::unique_ptr<Identity> snapshotIdentity(const Volume& volume, SnapshotNames names);
// Paths, for a filesystem whose numbers may change with a mount, or repeat within one.
// The root of a view is the same wherever it lies.
enum class RootKind : uint8_t { kLive, kView };
std::unique_ptr<Identity> pathIdentity(const Volume& volume, RootKind root = RootKind::kLive);

// The part of what Identity::source() gave for that root which names the filesystem.
ByteView filesystemIn(ByteView identity, ObjectId root);

}  // namespace sheaf::posix
