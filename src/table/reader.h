#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/budget.h"
#include "crypto/sealer.h"
#include "store/layout.h"
#include "store/store.h"
#include "table/table.h"

namespace sheaf {

// Fetches, opens and caches the blocks and indexes of segments, for all fibers of one thread.
class SegmentCache {
 public:
  SegmentCache(Store& store, Sealer& sealer, size_t capacity_bytes = 64 * kMiB);
  ~SegmentCache();

  // Waits until this thread has room for reading a piece of `table` (see pieceWork) with scanWhole().
  Budget::Lease holdPiece(const Table& table, uint64_t piece);

  // Readers take the segment's bytes from `offset` on from these, with no request, for as long as the result lives. It
  // must not outlive the cache.
  std::shared_ptr<const Bytes> hold(const std::string& object, Bytes stored, uint64_t offset = 0);

  // For tests. From now on, each reader names its segments at its first scan.
  void watchReads(std::function<void(const Segment&)> watcher);

  struct State;
  State& state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

// The winning rows of a key range, in order. For one fiber; moving it may wait for the store.
class Cursor {
 public:
  struct State;
  explicit Cursor(std::unique_ptr<State> state);
  Cursor(Cursor&& other) noexcept;
  Cursor& operator=(Cursor&& other) noexcept;
  ~Cursor();

  // Null at the end. Valid until the cursor moves.
  const Row* row() const;
  void next();
  // Moves forward to the first key at or after `key`, reading only the blocks that it needs. With
  // ascending keys this is a join that is cheap for few keys and for many.
  void seek(ByteView key);

 private:
  std::unique_ptr<State> state_;
};

enum class Deletions : uint8_t { kHide, kShow };

// The size of the pieces that `table` is best read in by many walkers: so many that each gets some,
// but with enough of every segment to be worth a request. A step may take up to twice as much.
uint64_t pieceWork(SegmentCache& cache, const Table& table);

// The message of a segment's damage begins with its key.
std::string_view segmentNamedBy(std::string_view damage);

// Reads and authenticates every byte of a segment, or of a list without its segments. Throws Error(kDamaged) if it is
// missing or unsound.
void verifySegment(Store& store, Sealer& sealer, const Segment& segment, Copy copy = Copy::kEither);
// Likewise, for all objects of a table.
void verifyTable(Store& store, Sealer& sealer, const Table& table);

// Reads one table. A segment that is missing or unsound throws Error(kDamaged).
// Any number of fibers may share it; it must outlive its cursors.
class TableReader {
 public:
  TableReader(SegmentCache& cache, Table table);
  ~TableReader();

  // A lookup fetches a whole page, since the next is likely to be near. After this it fetches its blocks alone, until
  // several have come to one page.
  void expectScatteredLookups();
  // The joins of all walkers together will seek so many keys. With one for each block they read most of the table in
  // any case, so they bridge wider gaps. One join cannot tell: a small night is as dense in its busy places.
  void expectJoinsOf(uint64_t keys);

  std::optional<Bytes> get(ByteView key);
  Cursor scan(const KeyRange& range, Deletions deletions = Deletions::kHide);

  // For a range that will be read to its end, and is small enough to hold: one request for each
  // segment's data.
  Cursor scanWhole(const KeyRange& range, Deletions deletions);

  // A scan of the least range that has all rows which begin with any of these keys, for a join that will seek each in
  // turn. They ascend. It fetches little but their blocks, ahead of the cursor, with many requests in flight.
  Cursor scanKeys(std::vector<Bytes> keys, Deletions deletions = Deletions::kHide);
  // Fetches the same blocks at once, for scattered lookups that follow. The cache has room for some thousand.
  void prefetch(std::vector<Bytes> keys);

  // Cuts `range` into at most `most` ranges that cover it, of about equal rows and no fewer than
  // about `rows` each. Keys that share their first `group_bytes` stay together (0: any cut will do).
  // It reads lists and indexes only. One range comes back if there is too little to cut.
  std::vector<KeyRange> divide(const KeyRange& range, uint64_t rows, size_t most, size_t group_bytes);
  // Likewise, into ranges of equal mergeWork().
  std::vector<KeyRange> divideWork(const KeyRange& range, uint64_t work, size_t most, size_t group_bytes = 0);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
