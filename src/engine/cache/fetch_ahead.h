#pragma once

// What a shard has merged beside its tasks, a later stage reads while the source idles. So the run's cache fetches it
// now, while the store does. Nothing waits for that, or depends on it.

#include <deque>
#include <set>

#include "base/fiber.h"
#include "table/shared_reads.h"
#include "table/table.h"

namespace sheaf {

class FetchAhead {
 public:
  // Without a cache it does nothing.
  FetchAhead(SharedReads* cache, uint64_t request_bytes) : cache_(cache), request_bytes_(request_bytes) {}

  // A shard's segments, once they are durable. It takes the merged ones that only have rows of this stage, and that the
  // last call did not have. It does not wait.
  void offer(const Table& segments, uint64_t stamp);
  // It never returns.
  void run();

 private:
  SharedReads* cache_;
  uint64_t request_bytes_;
  std::set<std::string> offered_;
  std::deque<SegmentRead> pages_;
  Signal changed_;
};

}  // namespace sheaf
