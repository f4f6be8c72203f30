#pragma once

#include "table/block_runs.h"
#include "table/segment_cache.h"

namespace sheaf {

// What a cursor fetches for a block that the cache lacks.
enum class Fetching : uint8_t {
  kPages,      // its page, and more as the cursor goes on
  kScattered,  // the same, but of a short range only the blocks, unless lookups keep coming to that page
  kPlanned,    // little: a ReadPlan has fetched the rest
  kWhole,      // the rest of the range
};

// What the chain cursors of one Cursor share.
struct ScanPlan {
  SegmentCache::State& cache;
  Bytes to;
  Fetching fetching = Fetching::kPages;
  uint64_t most_readahead = 0;
  // If there are any, they take the place of the indexes. One is for each segment, from `first_segment` on.
  std::vector<BlockRun> runs;
  const Segment* first_segment = nullptr;
};

// A position in a chain of segments that do not overlap. Only load() reads: in between blocks the
// cursor stands on a lower bound of its next key, so a block that a seek jumps over costs nothing.
class ChainCursor {
 public:
  ChainCursor(const ScanPlan& plan, const Chain& chain) : plan_(&plan), chain_(&chain) {}

  bool ended() const { return ended_; }
  bool loaded() const { return row_ != nullptr; }
  // Whether key() is only a lower bound, rather than the key of a row.
  bool guessing() const { return guessing_; }
  // Whether one request fetches all of what it stands before, for every later cursor too.
  bool isBeforeSmallSegment() const;
  ByteView key() const { return row_ != nullptr ? row_->key : ByteView(bound_); }
  // It stays valid until the next load().
  const Row& row() const { return *row_; }

  void step() {
    if (++row_ == rows_end_) leaveBlock();
  }
  // `key` must be beyond key(), except in the first call.
  void skipTo(ByteView key);
  // Reads the block of the bound. Afterwards the cursor is on a row, on a later bound, or at its end.
  void load();
  // A row may have megabytes, and a cursor a thousand chains. One that has shed its block stands before the same key.
  static constexpr size_t kHeavyBytes = 256 * kKiB;
  bool isHeavy() const { return block_ && block_->memoryBytes() > kHeavyBytes; }
  void shed();

 private:
  void leaveBlock();
  void standBefore(ByteView key, bool guessing);
  // The first segment that may hold the bound or a later key, in the link at `place_`. It sets `following_`.
  const Segment* findSegment();
  void enterSegment(const Segment& segment);
  BlockHandle findBlock(ByteView key);
  BlockHandle findBlockInRun(ByteView key);
  BlockHandle readBlock(const BlockPointer& pointer);
  Bytes fetchWindow(const BlockPointer& pointer);
  uint64_t endOfRange();

  const ScanPlan* plan_;
  const Chain* chain_;
  size_t place_ = 0;  // in the chain

  const Row* row_ = nullptr;
  const Row* rows_end_ = nullptr;
  Bytes bound_;
  bool guessing_ = false;
  bool ended_ = false;
  std::optional<ByteView> following_;  // a lower bound of the keys after `block_`

  std::shared_ptr<const SegmentList> list_;  // the last that was looked into
  const Segment* segment_ = nullptr;
  std::shared_ptr<const SegmentList> holder_;  // of `segment_`
  std::shared_ptr<const SegmentIndex> index_;
  BlockHandle leaf_;
  size_t leaf_number_ = 0;
  BlockHandle block_;

  const BlockRun* run_ = nullptr;  // in place of `index_`
  size_t number_in_run_ = 0;       // of the block that was last read, which lies at `offset_in_run_`
  uint64_t offset_in_run_ = 0;
  Bytes after_block_;  // the least key that can follow it; empty before the first

  Bytes window_;  // sealed blocks, read ahead
  uint64_t window_offset_ = 0;
  uint64_t readahead_ = 0;
  std::optional<uint64_t> read_until_;  // the end of the last block that was wanted
};

}  // namespace sheaf
