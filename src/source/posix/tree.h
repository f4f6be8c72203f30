#pragma once

// Finding a source's objects: by name, by id, or by the hint of a Handle.
//
// This is the one place that decides that something is gone: when a directory on its way, on the same mount and not
// locked, has no such name or has another object under it. An error on the way is an error, and a mount or a lock
// there hides the object.

#include "source/posix/crossings.h"
#include "source/posix/left_out.h"

namespace sheaf::posix {

// How an object was reached.
struct Trail {
  // Where `path` starts, in a tree that opens by id: the root, unless that is far or unknown. Else always the root.
  ObjectId start;
  Bytes path;
  uint32_t volume = 0;     // Volume::number() of its mount; 0 at a mount point that is not crossed
  uint64_t mount_end = 0;  // so many bytes of `path` lead to that mount
  bool far = false;        // the way from the root to `start` was too long to keep
};

// An open object. A regular file is open for reading unless `unreadable` tells why not.
struct Found {
  Node node;
  Status status{};
  Handle handle;
  Trail trail;
  const Parts* parts = nullptr;  // null at a mount point that is not crossed
  int unreadable = 0;
};

// A regular file or a directory is opened for reading at once. Anything else is only located.
struct Opening {
  Opening(FileType guess) : type(guess) {}  // NOLINT(google-explicit-constructor)
  FileType type;
  bool locate_only = false;
  bool or_nothing = false;  // what cannot be opened so, as across a mount, is not located either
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
  bool doubtsNobody() const { return doubts_nobody_; }
  const LeftOut& leftOut() const { return *left_out_; }
  const Crossings& crossings() const { return *crossings_; }

  Found find(const Found& directory, const Bytes& name, Opening opening) const;
  Found find(const Handle& handle, Opening opening) const;
  // What find() would give for a name that is known to have `id`.
  Handle handleAt(const Found& directory, ByteView name, ObjectId id) const;
  // The same, in a tree that opens by id. `above` is the path of the place's directory, if that is known.
  Handle handleAt(ObjectId id, const Place& place, const std::optional<Bytes>& above) const;
  ObjectId parentOf(const Handle& directory) const;

  // Opens for reading what was only located.
  static void makeReadable(Found& found);
  // `finds` makes a call on it, and is false for ENOENT. That is an error if it lasts while the status stands.
  static Outcome insist(const Found& found, const std::function<bool()>& finds);
  // Whether it was read beside a view. Such an id looks like that of a mount, though there was none.
  static bool isOfLiveSubvolume(ObjectId id);
  // The same symlink, where reading it leaves its atime alone; empty if that can't be had.
  Node quietSymlink(const Found& found) const;

  // Capture::covered for a mount on this entry; zero if that can't be had.
  ObjectId coveredAt(const Found& directory, const DirectoryEntry& entry) const;

  // These refuse unless the root answers: the first asks only for its status, the second also opens it.
  void probe() const;
  void probeFully() const;

 private:
  struct Hint;

  Trail trailTo(const Found& directory, ByteView name) const;
  Found findIn(const Node& directory, const Bytes& name, Trail trail, Opening opening) const;
  Found findById(const Handle& handle, Opening opening) const;
  Outcome findAt(const Hint& hint, ObjectId id, Opening opening, Found& found) const;
  Found findMountPoint(ObjectId id) const;
  Found findByHint(const Handle& handle, Opening opening) const;
  Found findByPath(ObjectId id, const Trail& trail, Opening opening) const;
  Node openPath(ByteView path, int flags) const;
  Found follow(const Node& start, const Trail& trail, ObjectId id, Opening opening) const;
  Found describe(Node node, Trail trail, bool by_name) const;
  const Parts* partsOf(Found& found, bool by_name) const;

  bool cross_mounts_;
  bool doubts_nobody_;
  bool opens_handles_ = false;
  bool opens_by_id_ = false;
  Found root_;
  std::optional<Parts> own_;
  std::optional<Parts> live_subvolumes_;  // that the view lacks, if they are crossed
  Node quiet_mount_;
  std::optional<Crossings> crossings_;
  std::optional<LeftOut> left_out_;
};

}  // namespace sheaf::posix
