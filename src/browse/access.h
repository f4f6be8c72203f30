#pragma once

// Who may reach an object of a snapshot through a shared mount. The kernel holds each user to the object's saved
// permissions, and these guards add one rule: others may read it only if the newest snapshot of each source that covers
// it has that very object, freshly seen, and allows it. All else is for its owner alone.

#include "browse/snapshot_reader.h"

namespace sheaf {

struct Credentials {
  uint32_t user = 0;
  std::vector<uint32_t> groups;
};

// `rights` are R_OK and X_OK. An NFSv4 ACL is not weighed: it leaves the object to its owner alone.
bool permits(const Attributes& attributes, const Credentials& who, uint32_t rights);

using Way = std::vector<Attributes>;  // directories that the user must be able to pass through

struct Guards {
  std::vector<std::vector<Way>> ways;  // of each set, one must be open
  std::vector<Attributes> selves;      // later permissions of the object itself
  bool is_left_to_owner = false;
  std::optional<Time> expiry;

  bool haveExpired() const { return expiry && wallClock() > *expiry; }
  bool empty() const { return ways.empty() && selves.empty(); }
  bool allow(const Credentials& who, uint32_t rights) const;
};

// For an object that no newest snapshot vouches for.
void leaveToOwner(Guards& guards, const Attributes& object);

// What a snapshot's run has recorded in the backup's own terms.
class SavedRuns {
 public:
  virtual ~SavedRuns() = default;
  // Whether two snapshots are of one directory of one filesystem.
  virtual bool haveSameRoot(const Snapshot& one, const Snapshot& other) = 0;
  virtual bool haveSameFilesystem(const Snapshot& one, const Snapshot& other) = 0;
  virtual bool crossesMounts(const Snapshot& snapshot) = 0;
};

// One source's snapshots that came after the one that is read, the oldest first. They are opened as needed.
struct LaterSnapshots {
  size_t count = 0;
  std::function<std::shared_ptr<SnapshotReader>(size_t)> open;
  bool lack_newest = false;  // that one cannot be read
};

// `own` are of the snapshot's source, and `others` of each source that may hold some of the same files.
// There is no guard that would change nothing.
Guards guardsOf(const std::shared_ptr<SnapshotReader>& snapshot, ObjectId id, const Attributes& saved,
                const LaterSnapshots& own, const std::vector<LaterSnapshots>& others, SavedRuns& runs);
// Whether the roots of two snapshots, at whatever paths, are one directory.
bool isSameTree(const Snapshot& one, const Snapshot& other, SavedRuns& runs);

}  // namespace sheaf
