#pragma once

#include "backup/rolling/sweep.h"
#include "support/oracle.h"

namespace sheaf {

// Does it behind the back of the logs.
void unlogged(MemoryFilesystem& filesystem, const std::function<void()>& change);

// That server loses its log's records beyond the first `durable`, and tells so by nothing but its life.
void losePower(MemoryFilesystem& filesystem, size_t log, size_t durable);

// While it lives, the sweep of a small tree takes the ways of a large one's. With a multiple of 4 it does not.
class SmallSweeps {
 public:
  explicit SmallSweeps(uint64_t variant);
  SmallSweeps(const SmallSweeps&) = delete;
  ~SmallSweeps() { sweepShape() = {}; }
};

// Changes that no log has, made just before a night, and what that night's rolling rescan owes them. Make it after the
// night's Oracle, which then takes them for changes during the run.
class Misses {
 public:
  // It writes to a file, changes an object's group or makes a file, so many times.
  Misses(MemoryFilesystem& filesystem, uint64_t count);
  Misses(const Misses&) = delete;
  // Logs a change of all that is not mended and has no record of one, so that the next Oracle can ask for everything. A
  // move is none: the file may be deleted before the next night reads it.
  ~Misses();

  // Describes one that a complete snapshot lacks, though its rescan schedule has moved on from `earlier` there. One
  // whose object has a record during the night is the next night's.
  std::string check(Repository& repository, const RescanSchedule& earlier, const SnapshotInfo& info,
                    const Oracle& oracle);

  bool hasNames() const;
  uint64_t mended() const { return mended_; }

 private:
  struct Miss {
    ObjectId id;
    std::optional<Place> made;
    MemoryFilesystem::Object after;
    bool is_named = false;  // by the snapshot, at `made`. A logged link may have saved it under another name alone.
  };

  bool hasRecord(ObjectId id, bool in_place = false) const;

  MemoryFilesystem& filesystem_;
  std::vector<size_t> log_ends_;
  std::vector<Miss> misses_;
  std::set<ObjectId> saved_;
  uint64_t mended_ = 0;
};

}  // namespace sheaf
