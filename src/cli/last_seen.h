#pragma once

// The last snapshot that has a path.

#include "cli/arguments/source_roots.h"

namespace sheaf {

struct LastSeen {
  SnapshotInfo info;
  bool is_directory = false;
  ObjectId id;
};

// `snapshots` are one source's, the oldest first. It warns of each that is too damaged to tell.
std::optional<LastSeen> lastToHave(Repository& repository, const std::vector<SnapshotInfo>& snapshots,
                                   const SourceRoots& roots);
// Those extracts from the sources of `snapshots` whose own snapshot has gone, by class, the oldest first.
std::vector<SnapshotInfo> extractsBeyond(Repository& repository, std::span<const SnapshotInfo> snapshots,
                                         const std::function<void(const Error&)>& damaged);
// Among the extracts of that source, which no command uses unless their own source is named.
std::optional<LastSeen> lastExtractToHave(Repository& repository, const std::string& source, ByteView typed);

}  // namespace sheaf
