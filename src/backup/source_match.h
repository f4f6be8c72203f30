#pragma once

#include "repository/repository.h"
#include "source/source.h"

namespace sheaf {

// Of two SourceInfo::birth, either of which may be unknown.
inline bool wereBornApart(ByteView one, ByteView other) { return !one.empty() && !other.empty() && one != other; }

// How the source stands to a snapshot, which has `identity`. Where identities cannot tell two filesystems apart, what
// they were born with does, or else whether the root still has the snapshot's names.
SourceMatch matchWith(Repository& repository, Source& source, const Snapshot& snapshot, ByteView identity);

}  // namespace sheaf
