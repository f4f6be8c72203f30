#pragma once

// What listing a directory gives.

#include "model/attributes.h"

namespace sheaf {

struct DirectoryEntry {
  Bytes name;
  FileType type = FileType::kUnknown;  // kUnknown where the listing does not tell
  ObjectId id;                         // zero where the listing does not tell
  uint64_t next_cookie = 0;            // of the entry after this one
  uint64_t number = 0;                 // its inode number, if that survives a rename; good only for comparing listings
};

struct DirectoryPage {
  std::vector<DirectoryEntry> entries;  // without "." and ".."
  // Where to go on so that nothing is missed, which may repeat the last few entries. Unset at the end.
  std::optional<uint64_t> resume;
};

// What a directory's cookies are good for. Cookie 0 is always the start.
struct Cookies {
  enum Kind : uint8_t {
    kComputed,  // they ascend, spread evenly over [low, high), and any value can be sought
    kSaved,     // only one that was returned can be used, by any process; it may go stale
    kStream,    // only the `resume` of this Directory's last page can be used
  };
  Kind kind = kStream;
  uint64_t low = 0;
  uint64_t high = 0;
};

}  // namespace sheaf
