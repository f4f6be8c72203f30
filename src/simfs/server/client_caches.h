#pragma once

#include <xxhash.h>

#include "simfs/client/cached.h"

namespace sheaf::simfs {

// What clients have lately been told (client/cached.h). Like a real client's locks, entries age and push each other
// out.
class ClientCaches {
 public:
  // Notes the answer, and returns whether the holder had it already.
  bool repeats(uint64_t holder, Op op, Id id, ByteView name, ByteView answer) {
    if (holder == 0) return false;
    entries_.resize(kEntries);
    const std::array<uint64_t, 3> asked{holder, static_cast<uint64_t>(op), id};
    const uint64_t question = XXH3_64bits_withSeed(name.data(), name.size(), XXH3_64bits(&asked, sizeof asked));
    const uint64_t hash = XXH3_64bits_withSeed(answer.data(), answer.size(), question);
    Entry& entry = entries_[question % kEntries];
    const bool held = entry.hash == hash && now() - entry.used < kLifetime;
    entry = {hash, now()};
    return held;
  }

 private:
  static constexpr size_t kEntries = 1 << 18;
  // Far shorter than a real lock's, so that one run of a test or a benchmark leaves the next nothing.
  static constexpr Duration kLifetime = 1s;

  struct Entry {
    uint64_t hash = 0;
    Instant used;
  };
  std::vector<Entry> entries_;
};

}  // namespace sheaf::simfs
