#pragma once

#include <map>

#include "browse/parallel_scan.h"

namespace sheaf {

struct UsageQuery {
  Bytes path;                              // normal
  uint32_t depth = 1;                      // the levels below it that get totals of their own
  uint32_t Attributes::* owner = nullptr;  // the uid or the gid, for a total for each
};

// Of all that lies below a directory. The bytes of a file with several names count once.
struct Usage {
  uint64_t bytes = 0;
  uint64_t files = 0;
  uint64_t directories = 0;

  void add(const Usage& more) {
    // Two sparse files can overflow 64 bits.
    bytes = std::min<uint64_t>(bytes + more.bytes, INT64_MAX);
    files += more.files;
    directories += more.directories;
  }
};

// By directory and owner; the owner is 0 unless it was asked for.
using UsageTotals = std::map<std::pair<Bytes, uint32_t>, Usage>;

// On all cores. Throws Error(kUsage) if there would be millions of totals.
UsageTotals sumUsage(const Origin& origin, SnapshotReader& snapshot, const UsageQuery& query);

}  // namespace sheaf
