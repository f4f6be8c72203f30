#pragma once

// The change logs of a MemoryFilesystem as a Lustre client has them: in binary, without opens, with each record in any
// log, and with records that are numbered before they can be read.

#include <map>

#include "base/fiber.h"
#include "source/changes/lustre_devices.h"
#include "support/memory_filesystem.h"

namespace sheaf {

class MemoryLustre {
 public:
  static constexpr const char* kUser = "cl1";

  // It takes over the filesystem's logging, and must outlive its sources.
  explicit MemoryLustre(MemoryFilesystem& filesystem);

  // Fills all holes, and adds a record that tells of no change to each log.
  void mark();
  // Numbers such a record, which can be read only after that time.
  void stallRecord(size_t log, Duration time);
  // The user goes, and with it all records that no other reader holds.
  void deregister(size_t log);
  // Another reader holds all records from now on, and kUser is as if it had just been registered.
  void addLaggingReader();
  // As after a crash: their indexes are used again.
  void rollBack(size_t log, size_t records);
  // The server's next start.
  void restart(size_t log) { ++logs_[log].instance; }
  // Makes a change of which nothing stays in the logs.
  void unlogged(const std::function<void()>& change);
  size_t heldRecords() const;

  // For each record: that another is numbered before it, and is written later; that it is never written.
  double hole_share = 0;
  double loss_share = 0;
  bool is_2_18 = false;   // a clear below the user's own index is answered like one for no user
  size_t holes_seen = 0;  // by readers
  size_t seeks = 0;
  size_t records_read = 0;
  uint64_t most_unread = LogTraits().most_unread;
  size_t losses = 0;

 private:
  class Devices;
  class Stream;

  struct Log {
    std::vector<Bytes> records;  // empty in a hole
    uint64_t cleared = 0;
    uint64_t own_index = 0;  // of kUser
    std::optional<uint64_t> other_index;
    bool registered = true;
    uint64_t instance = 1;
  };
  struct Hole {
    size_t log = 0;
    size_t slot = 0;
    int looks = 0;
    std::set<uint64_t> locked;  // objects that have changed since, so that its own change cannot be theirs
  };

  bool chance(double share);
  void add(const std::vector<Change>& changes);
  // Lets some holes fill with records that do not matter.
  void passTime();

  MemoryFilesystem& filesystem_;
  std::vector<Log> logs_;
  std::vector<Hole> holes_;
  std::vector<std::pair<Hole, Instant>> stalled_;
};

}  // namespace sheaf
