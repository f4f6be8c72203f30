#pragma once

// One mounted filesystem: the ids of its objects, and their attributes beyond the status.
//
// An id is 32 bits of volume, 64 of inode number and 32 of generation. The volume is 1 on the source's
// own filesystem (on btrfs, the subvolume). A mount below it has a name of 64 bits: one half is the volume, with the
// top bit set, and the other is mixed into the generation.
// On Lustre an id is the FID.

#include <map>
#include <memory>
#include <mutex>

#include "posix/mounts.h"
#include "posix/traits.h"

namespace sheaf::posix {

// The type, then the bytes, of what name_to_handle_at(2) gives.
struct FileHandle {
  int32_t type = 0;
  Bytes bytes;
};

// Needs root. `mount` is any open directory of the filesystem.
Node openByHandle(const Node& mount, const FileHandle& handle, int flags);

// The volume part of the id of a mount point that is not crossed, at `path` below the source's root.
uint32_t foreignVolume(ByteView path);
// That of a crossed one, by the name that its Volume is given.
uint32_t crossedVolume(uint64_t name);
inline bool isForeign(ObjectId id) { return id.high >> 63 != 0; }
inline uint32_t volumeOf(ObjectId id) { return id.high >> 32; }
inline uint64_t inodeOf(ObjectId id) { return id.high << 32 | id.low >> 32; }
inline ObjectId makeId(uint32_t volume, uint64_t inode, uint32_t generation) {
  return {uint64_t{volume} << 32 | inode >> 32, inode << 32 | generation};
}

inline ObjectId idOfFid(uint64_t sequence, uint32_t object, uint32_t version) {
  return {sequence, uint64_t{object} << 32 | version};
}

// It does not change once made, so any thread may use it.
class Volume {
 public:
  static constexpr uint32_t kOwn = 1;

  // `node` is any object on it. Only a mount below the source's own has a `name`.
  Volume(const Node& node, const Mount& mount, const Traits& traits, std::optional<uint64_t> name = std::nullopt);

  const Traits& traits() const { return traits_; }
  const Mount& mount() const { return mount_; }
  uint32_t number() const { return number_; }

  // Fills `handle` if the filesystem has them.
  ObjectId identify(const Node& node, const Status& status, FileHandle& handle) const;
  // Of an object in a snapshot of CephFS: the id that it has in the live tree.
  ObjectId identifyOriginal(const Node& node, const Status& status) const;
  uint32_t generationWithoutHandle(const Node& node, const Status& status) const;
  // These two need Traits::rebuildsHandles().
  ObjectId idOf(int32_t type, ByteView handle) const;
  FileHandle handleOf(ObjectId id) const;

  // Adds the xattrs, the project, the layout and a missing link target. False if the contents are on tape.
  // With `lacks`, xattrs that are refused or too large are left out, and it becomes the errno that says why.
  bool readExtras(const Node& node, Attributes& attributes, int* lacks = nullptr) const;
  bool readLayout(const Node& node, FileType type, Layout& layout) const;

 private:
  ObjectId identifyUnmixed(const Node& node, const Status& status, FileHandle& handle) const;
  void addProject(const Node& node, Attributes& attributes) const;
  int readXattrs(const Node& node, FileType type, std::vector<Xattr>& xattrs) const;

  const Traits& traits_;
  Mount mount_;
  uint32_t number_;
  uint32_t mixed_in_;
  uint32_t device_minor_;
  uint64_t root_inode_ = 0;
  Layout root_default_;
};

}  // namespace sheaf::posix
