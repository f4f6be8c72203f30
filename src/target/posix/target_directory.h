#pragma once

#include <atomic>

#include "posix/dispatcher.h"
#include "target/posix/restoring.h"
#include "target/posix/workshops.h"

namespace sheaf::posix {

// What the directories of one target share. A Handle's hint is a path from the root, which is followed
// without symlinks; its id then proves that the object is still the same. A slash before it marks a
// directory that was there before the restore, or lies below one.
struct TargetRoot {
  TargetRoot(TargetOptions target, Node directory, const Traits* traits);

  ObjectId identify(const Node& object, const Status& status) const;
  Node open(const Handle& handle, int flags, Status& status) const;
  // Of what is made in `directory`.
  Start startIn(const Node& directory) const;

  TargetOptions options;
  Node node;
  Mount mount;
  Volume volume;
  Dispatcher dispatcher;
  Workshops workshops;
  uint32_t uid = ::geteuid();
  Start start;  // of what is made in the workshops
  std::atomic<uint64_t> placed_anew = 0;
};

inline ByteView pathOf(const Handle& handle) {
  return ByteView(handle.hint).substr(handle.hint.starts_with('/') ? 1 : 0);
}

class PosixTargetDirectory : public TargetDirectory {
 public:
  // Blocks, and throws Refusal.
  PosixTargetDirectory(TargetRoot& root, const Handle& handle, Workshop workshop);

  Outcome makeDirectory(ByteView name, const Attributes& attributes, Handle& made) override;
  Outcome makeFile(ByteView name, const Attributes& attributes, const Contents& contents, Handle& made) override;
  Outcome stage(ByteView name, const Attributes& attributes, Handle& staged) override;
  Outcome publish(ByteView name, const Attributes& attributes, const Handle& staged, Handle& made) override;
  Outcome link(ByteView name, const Handle& existing, const Attributes& attributes) override;
  Outcome finish(const Attributes& attributes, bool only_if_made) override;

  const Node& node() const { return node_; }
  const Status& status() const { return status_; }

 private:
  enum Holder : uint8_t { kNobody, kSameFile, kReplaceable };

  // Who has the name. Refuses with kExists if it is another file that stays. Without `contents`, equal
  // attributes are taken to mean equal contents.
  Holder holderOf(const Bytes& name, const Attributes& attributes, const Contents* contents, Handle& same) const;
  bool mayReplace(const Status& existing, const Attributes& attributes) const;

  const Workshops::Bench& bench();
  Start start() const { return annexed_ ? root_.startIn(node_) : root_.start; }
  Node create(const Bytes& temporary, const Attributes& attributes);
  void createDirectory(const Bytes& name, const Attributes& attributes);
  int complete(Node node, const Bytes& name, const Attributes& attributes, const Start& start, Handle& made) const;
  bool moveIn(const Node& from, const Bytes& temporary, const Bytes& name, bool replace) const;
  void findPublished(const Bytes& name, const Attributes& attributes, const Handle& staged, Handle& made) const;
  Handle handleOf(const Node& object, ByteView name) const;
  bool unfinished() const { return (status_.stx_mode & ALLPERMS & ~S_ISGID) == kUnfinishedMode; }

  TargetRoot& root_;
  Workshop workshop_;
  bool annexed_;  // it has a bench of its own
  Bytes path_;
  Status status_{};
  Node node_;
  std::shared_ptr<const Workshops::Bench> bench_;
  Layout defaults_;
};

}  // namespace sheaf::posix
