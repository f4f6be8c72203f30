#pragma once

// Who may reach an object of a snapshot through a shared mount. The kernel holds each user to the object's saved
// permissions. These are the further ones: of the directories above the source, and of the object as it was seen last.
// Where those cannot be established, it is for its owner alone.

#include "browse/snapshot_reader.h"

namespace sheaf {

struct Credentials {
  uint32_t user = 0;
  std::vector<uint32_t> groups;
};

// `rights` are R_OK and X_OK. An NFSv4 ACL is not weighed: it leaves the object to its owner alone.
bool permits(const Attributes& attributes, const Credentials& who, uint32_t rights);
bool hasNfs4Acl(const Attributes& attributes);

using Way = std::vector<Attributes>;  // directories that the user must be able to pass through

struct Guards {
  std::vector<std::vector<Way>> ways;  // of each set, one must be open
  std::vector<Attributes> selves;      // later permissions of the object itself

  bool empty() const { return ways.empty() && selves.empty(); }
  bool allow(const Credentials& who, uint32_t rights) const;
};

// What a snapshot's run has recorded in the backup's own terms.
class SavedRuns {
 public:
  virtual ~SavedRuns() = default;
  // Whether two snapshots are of one directory of one filesystem.
  virtual bool haveSameRoot(const Snapshot& one, const Snapshot& other) = 0;
  virtual bool crossesMounts(const Snapshot& snapshot) = 0;
  // Whether its patterns or a cache tag may have kept the run from looking there. The snapshot has the parent.
  virtual bool leavesOut(SnapshotReader& snapshot, const Place& place, FileType type) = 0;
  // Its number in the repository where it was made, if that is known.
  virtual std::optional<uint64_t> firstSequence(const Snapshot& snapshot) = 0;
};

// The snapshots of the same source that came after one, the oldest first. They are opened as needed.
struct LaterSnapshots {
  size_t count = 0;
  std::function<std::shared_ptr<SnapshotReader>(size_t)> open;
  SavedRuns& runs;
  bool lack_newest = false;  // that one cannot be read
};

// None that would change nothing.
Guards guardsOf(const std::shared_ptr<SnapshotReader>& snapshot, ObjectId id, const Attributes& saved,
                const LaterSnapshots& later);
// Whether the roots of two snapshots, at whatever paths, are one directory.
bool isSameTree(const Snapshot& one, const Snapshot& other, SavedRuns& runs);
// For the `later` snapshots of another source that may hold some of the same files; `own` are as for guardsOf(). Where
// its ids differ, nothing can be followed through a rename, so what may have left its path is for the owner alone.
void addGuardsOfOtherSource(Guards& guards, const std::shared_ptr<SnapshotReader>& snapshot, ObjectId id,
                            const Attributes& saved, const LaterSnapshots& own, const LaterSnapshots& later);

}  // namespace sheaf
