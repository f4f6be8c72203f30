#pragma once

#include "browse/snapshot_reader.h"
#include "repository/contents.h"
#include "restore/rules.h"
#include "target/target.h"

namespace sheaf::restoring {

struct SavedFile {
  SnapshotReader& snapshot;
  ContentReader& contents;
  ObjectId id;
  const ObjectRecord& record;
  std::function<Budget::Lease(uint64_t bytes)> admit;  // called before so many are read
};

// How `range` of a file compares with the saved one. It looks at no more than about `most_bytes` of data, and leaves
// the rest in `range`.
Match compareContents(const SavedFile& saved, TargetObject& file, Span& range, uint64_t most_bytes = UINT64_MAX);

}  // namespace sheaf::restoring
