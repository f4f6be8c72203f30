#pragma once

// A source may have lain in several places. If it has moved, a path from its root means the same in each. If its root
// has been widened or narrowed, it does not: so common paths count from the widest root.

#include <span>

#include "repository/repository.h"

namespace sheaf {

class SourceRoots {
 public:
  // `snapshots` are one source's, the oldest first. A `typed` path that is relative counts from each one's own root.
  SourceRoots(Repository& repository, std::span<const SnapshotInfo> snapshots, ByteView typed, ByteView top = {});

  // The common path of the snapshot's root.
  Bytes rootOf(const SnapshotInfo& info) const;
  // The typed path from that root, unless it lies outside.
  std::optional<Bytes> pathIn(const SnapshotInfo& info) const;
  // Likewise, but the root itself if that lies below the typed path.
  std::optional<Bytes> topIn(const SnapshotInfo& info) const;

 private:
  std::map<std::string, Bytes> roots_;  // by location; none if it has only moved
  Bytes path_;                          // the typed one, as a common path
};

}  // namespace sheaf
