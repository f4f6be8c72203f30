#pragma once

#include <atomic>

#include "source/posix/dispatcher.h"
#include "source/posix/restoring.h"
#include "source/target.h"

namespace sheaf::posix {

// A directory that a restore made has this mode until it is finished. It keeps other users out, and
// tells a resumed restore which directories are its own.
constexpr uint32_t kUnfinishedMode = S_ISVTX | S_IRWXU;

// What the directories of one target share. A Handle's hint is a path from the root, which is followed
// without symlinks; its id then proves that the object is still the same.
struct TargetRoot {
  TargetRoot(TargetOptions target, Node directory, const Traits* traits);

  ObjectId identify(const Node& object, const Status& status) const;
  Node open(const Handle& handle, int flags, Status& status) const;

  TargetOptions options;
  Node node;
  Mount mount;
  Volume volume;
  Dispatcher dispatcher;
  uint32_t uid = ::geteuid();
  uint32_t gid = ::getegid();
  std::atomic<uint64_t> placed_anew = 0;
};

class PosixTargetDirectory : public TargetDirectory {
 public:
  // Blocks, and throws Refusal.
  PosixTargetDirectory(TargetRoot& root, const Handle& handle);

  Outcome makeDirectory(ByteView name, const Attributes& attributes, Handle& made) override;
  Outcome makeFile(ByteView name, const Attributes& attributes, const Contents& contents, Handle& made) override;
  Outcome stage(ByteView name, const Attributes& attributes, Handle& staged) override;
  Outcome publish(ByteView name, const Attributes& attributes, Handle& made) override;
  void discard(ByteView name) override;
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

  Bytes temporaryName(ByteView name) const;
  Node create(const Bytes& temporary, const Attributes& attributes) const;
  Node openOwn(const Bytes& temporary, const Attributes& attributes) const;
  void createDirectory(const Bytes& name, const Attributes& attributes) const;
  int complete(Node node, const Bytes& name, const Attributes& attributes, const Start& start, Handle& made) const;
  bool moveIn(const Bytes& temporary, const Bytes& name, bool replace) const;
  Handle handleOf(const Node& object, ByteView name) const;
  bool unfinished() const { return (status_.stx_mode & ALLPERMS & ~S_ISGID) == kUnfinishedMode; }

  TargetRoot& root_;
  Bytes path_;
  Status status_{};
  Node node_;
  Start start_;  // of what is made here
  Layout defaults_;
};

}  // namespace sheaf::posix
