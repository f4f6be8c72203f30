#pragma once

// A source that lies in a snapshot of CephFS (journal/cephfs-snapshots.md). Calls block, throw Refusal, and may come
// from several threads.

#include <atomic>

#include "posix/node.h"
#include "posix/traits.h"

namespace sheaf::posix {

// CephFS tells it of everything in a snapshot, and of nothing else.
std::optional<Time> timeOfCephSnapshot(const Node& node, const Traits& traits);

class CephSnapshot {
 public:
  CephSnapshot(const Node& root, const Traits& traits, Time made);

  // A client goes on showing a snapshot that another has removed, and its files then read as zeros.
  bool isRemoved() const;
  // Whether the live file at `path` has just these bytes, which are then no mixture of several clients' writes.
  bool isAsLive(const Bytes& path, ByteView bytes) const;
  // The kernel's client shows no quota in a snapshot, so a directory gets that of the live one. False if that is not at
  // its path.
  bool addLiveQuota(const Bytes& path, const Status& status, std::vector<Xattr>& xattrs) const;
  bool hidesQuotas() const { return traits_.handles != Traits::kFuse; }
  bool reachesLiveTree() const { return static_cast<bool>(live_); }

  // Spans a lookup of `path` in the snapshot, which may be null. While the client that wrote a file still has it to
  // itself, that lookup waits until the server next flushes its journal, for up to 5 s. A lookup in the live tree does
  // not, and ends that state. So after one slow lookup, each begins with that.
  class LookUp {
   public:
    LookUp(const CephSnapshot* snapshot, ByteView directory, ByteView name);
    LookUp(const LookUp&) = delete;
    LookUp& operator=(const LookUp&) = delete;
    ~LookUp();

   private:
    const CephSnapshot* snapshot_;
    Instant began_;
  };

 private:
  const Traits& traits_;
  Time made_;
  Node root_;
  // `.snap`, and the root's live directory. Both are empty if the snapshot is mounted by itself.
  Node siblings_;
  Node live_;
  mutable std::atomic<bool> asks_live_first_ = false;
};

}  // namespace sheaf::posix
