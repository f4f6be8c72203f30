#pragma once

// Finding a source's objects: by name, by id, or by the hint of a Handle.

#include "source/posix/parts.h"

namespace sheaf::posix {

// An open object. A regular file is open for reading unless `unreadable` tells why not.
struct Found {
  Node node;
  Status status{};
  Handle handle;
  Bytes path;                    // from the root; empty if the tree opens by id
  const Parts* parts = nullptr;  // null at a mount point that is not crossed
  int unreadable = 0;
};

// A regular file or a directory is opened for reading at once. Anything else is only located.
struct Opening {
  Opening(FileType guess) : type(guess) {}  // NOLINT(google-explicit-constructor)
  FileType type;
  bool locate_only = false;
};

// Calls block, throw Refusal, and may come from several threads.
class Tree {
 public:
  // `traits` overrides what is known of the root's filesystem.
  Tree(const SourceOptions& options, const Traits* traits);

  const Found& root() const { return root_; }
  const Parts& parts() const { return *root_.parts; }
  bool opensById() const { return opens_by_id_; }
  bool crossesMounts() const { return cross_mounts_; }

  Found find(const Found& directory, const Bytes& name, Opening opening) const;
  Found find(const Handle& handle, Opening opening) const;
  // What find() would give for a name that is known to have `id`.
  Handle handleAt(const Found& directory, ByteView name, ObjectId id) const;
  // The same, in a tree that opens by id.
  static Handle handleAt(ObjectId id, const Place& place);
  ObjectId parentOf(const Handle& directory) const;

  // Opens for reading what was only located.
  static void makeReadable(Found& found);
  // The same symlink, where reading it leaves its atime alone; empty if that can't be had.
  Node quietSymlink(const Found& found) const;

  // These refuse unless the root answers: the first asks only for its status, the second also opens it.
  void probe() const;
  void probeFully() const;

 private:
  Found findIn(const Node& directory, const Bytes& name, Bytes path, Opening opening) const;
  Found findById(const Handle& handle, Opening opening) const;
  Outcome findAt(const Place& place, ObjectId id, Opening opening, Found& found) const;
  Found findMountPoint(ObjectId id) const;
  Found findByHint(const Handle& handle, Opening opening) const;
  Found findByPath(ObjectId id, const Bytes& path, Opening opening) const;
  Found describe(Node node, Bytes path, bool by_name) const;
  const Parts* partsOf(Found& found) const;
  ObjectId mountPointId(ByteView absolute_path) const;
  ByteView relative(ByteView absolute_path) const;

  bool cross_mounts_;
  bool opens_handles_ = false;
  bool opens_by_id_ = false;
  std::string root_path_;
  Found root_;
  std::optional<Parts> own_;
  Node quiet_mount_;

  MountWatch watch_;
  mutable std::mutex mutex_;
  // Every mount that was crossed, by its place, type and device; and those that are still there, by the kernel's id.
  mutable std::map<std::tuple<std::string, std::string, std::string>, Parts> crossed_;
  mutable std::map<uint64_t, const Parts*> mounted_;
};

}  // namespace sheaf::posix
