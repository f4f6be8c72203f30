#pragma once

// What a join will read is known from its keys and the indexes (journal/joins-plan-their-reads.md).

#include "table/segment_cache.h"

namespace sheaf {

// Brings the blocks that some keys need into the cache, a batch at a time. Blocks that lie near each other share a
// request, and a batch's requests go side by side. A key needs the block of each layer in which it would lie, and the
// next if that begins with the key.
class ReadPlan {
 public:
  // The keys ascend. `table` must outlive the plan. Gaps of up to `least_gap` bytes are always fetched along.
  ReadPlan(SegmentCache::State& cache, const Table& table, std::vector<Bytes> keys, uint64_t least_gap);

  // Afterwards the blocks of all keys up to this one have been fetched.
  void reach(ByteView key) {
    while (fetched_ < keys_.size() && keys_[fetched_] <= key) fetchBatch();
  }

 private:
  // Keys are named by their places in `keys_`.
  struct Visit {
    const Segment* segment = nullptr;
    size_t first_key = 0;
    size_t end_key = 0;
  };
  struct Wanted {
    const Segment* segment = nullptr;
    uint64_t offset = 0;
    uint64_t size = 0;
    size_t first_key = 0;
  };

  Visit visitOf(const Segment& entry) const;
  void readIndexes();
  void findBlocks(const Visit& visit);
  void fetchBatch();
  // `blocks` are in the order in which they are stored.
  uint64_t widestGap(const std::vector<Wanted>& blocks) const;
  void fetch(std::vector<Wanted> blocks);

  SegmentCache::State& cache_;
  std::vector<Bytes> keys_;
  uint64_t least_gap_;
  size_t fetched_ = 0;
  std::vector<std::shared_ptr<const SegmentList>> lists_;
  // In both, the one with the lowest key is last.
  std::vector<Visit> visits_;  // whose indexes are still to be read
  std::vector<Wanted> wanted_;
};

}  // namespace sheaf
