#pragma once

// Finding a source's objects: by name, by id, or by the hint of a Handle.

#include "posix/volume.h"
#include "source/source.h"

namespace sheaf::posix {

// An open object. A regular file is open for reading unless `unreadable` tells why not.
struct Found {
  Node node;
  Status status{};
  Handle handle;
  Bytes path;                      // from the root; empty if the tree opens by id
  const Volume* volume = nullptr;  // null at a mount point that is not crossed
  int unreadable = 0;
};

// Calls block, throw Refusal, and may come from several threads.
class Tree {
 public:
  // `traits` overrides what is known of the root's filesystem. Throws an Error if there is no such directory.
  Tree(const SourceOptions& options, const Traits* traits);

  const Found& root() const { return root_; }
  const Volume& volume() const { return *root_.volume; }
  bool opensById() const { return opens_by_id_; }

  // `type` is a guess. With kRegular or kDirectory the object is opened for reading at once; otherwise
  // it is only located.
  Found find(const Found& directory, const Bytes& name, FileType type) const;
  Found find(const Handle& handle, FileType type) const;
  // What find() would give for a name that is known to have `id`.
  Handle handleAt(const Found& directory, ByteView name, ObjectId id) const;

  // Opens for reading what was only located.
  static void makeReadable(Found& found);
  // The same symlink, where reading it leaves its atime alone; empty if that can't be had.
  Node quietSymlink(const Found& found) const;

 private:
  Found findById(ObjectId id, FileType type) const;
  Found findByPath(ObjectId id, const Bytes& path, FileType type) const;
  Found describe(Node node, Bytes path, bool by_name) const;
  const Volume* volumeOf(const Found& found) const;
  ObjectId mountPointId(ByteView absolute_path) const;
  ByteView relative(ByteView absolute_path) const;

  bool cross_mounts_;
  bool opens_handles_ = false;
  bool opens_by_id_ = false;
  std::string root_path_;
  Found root_;
  Node quiet_mount_;
  mutable std::mutex mutex_;
  mutable std::map<uint64_t, Volume> volumes_;  // by the kernel's mount id
};

}  // namespace sheaf::posix
