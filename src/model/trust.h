#pragma once

#include <cstdint>

namespace sheaf {

// What a source can vouch for. Each is probed when the source is opened, and the weakest value is the default.
struct Trust {
  enum class Ids : uint8_t {
    kByPath,    // an id stands for a path, since the filesystem's own may change or repeat
    kStable,    // an id names one object for good
    kOpenable,  // and the object can be opened by it
  };
  enum class Versions : uint8_t {
    kTimes,   // a version vouches for contents only if the file had stood still for a while
    kExact,   // every write changes the version
    kFrozen,  // the source is a read-only snapshot; between two snapshots, versions are as good as kTimes
  };
  enum class Changes : uint8_t {
    kNone,
    kList,     // paths, from outside
    kThisRun,  // a log that ends with the run
    kLasting,  // a log that goes on between runs
  };
  Ids ids = Ids::kByPath;
  Versions versions = Versions::kTimes;
  Changes changes = Changes::kNone;
  // False for a plain user, from whom a filesystem hides some xattrs without a sign.
  bool all_xattrs = false;

  bool opensById() const { return ids == Ids::kOpenable; }
  bool exactVersions() const { return versions == Versions::kExact; }
  bool frozen() const { return versions == Versions::kFrozen; }
  bool operator==(const Trust&) const = default;
};

}  // namespace sheaf
