#pragma once

// Comparing two snapshots of one filesystem, by identity. A row can differ only if it is in a segment
// that they do not share, so the cost follows the changes.

#include "browse/difference.h"
#include "browse/parallel_scan.h"
#include "repository/contents.h"

namespace sheaf {

// The segments of the objects tables that only one of the two has.
Table unsharedObjects(const Snapshot& before, const Snapshot& after);

// Reports on the objects that have a row of `unshared` in `range`, which holds whole ids.
void diffSnapshots(SnapshotReader& before, SnapshotReader& after, ContentReader& contents, TableReader& unshared,
                   const KeyRange& range, const std::function<void(const Difference&)>& report);

// Gives the visitors the entries at or below `path` that `before` has and `after` lacks: those that were deleted,
// replaced, or moved away. Of a moved directory, only itself. The cost follows the changes. `divider` is this thread's.
void scanLostEntries(const Origin& origin, SegmentCache& divider, const Snapshot& before, const Snapshot& after,
                     const Bytes& path,
                     const std::function<std::unique_ptr<EntryVisitor>(SegmentCache&)>& make_visitor);

// What scanLostEntries() leaves out: the entries below a moved directory, at `path` in `before`, that went along with
// it.
void walkCarriedEntries(SnapshotReader& before, SnapshotReader& after, ObjectId directory, const Bytes& path,
                        const std::function<void(const Bytes& path, const SnapshotEntry&)>& visit);

// One object, as one snapshot has it.
struct SavedObject {
  SnapshotReader& snapshot;
  ObjectId id;
  const ObjectRecord& record;
};

// As compareAttributes(), for two of one type. It reads contents only if nothing else tells.
std::optional<Difference> compareSaved(ContentReader& contents, const SavedObject& before, const SavedObject& after);

}  // namespace sheaf
