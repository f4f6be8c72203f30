#pragma once

// A table is a bag of immutable sorted segments. Of the rows with one key, the highest stamp wins;
// at equal stamps a value beats a deletion, and the greater value the lesser. So the order of the
// segments means nothing, and a row that is written twice falls together.
//
// A large table names most of its segments through lists (table/lists.h). So to find its objects, use forEachObject().

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "store/layout.h"

namespace sheaf {

struct Row {
  ByteView key;
  ByteView value;
  uint64_t stamp = 0;
  bool deleted = false;
};

// Whether `row` wins over another row with the same key.
inline bool beats(const Row& row, const Row& other) {
  if (row.stamp != other.stamp) return row.stamp > other.stamp;
  if (row.deleted != other.deleted) return other.deleted;
  return row.value > other.value;
}

// An entry of a table: a segment, or a list of them. A list's keys, counts, sizes and stamps are those of all its
// segments together, and its `index_size` is the size of its own object.
struct Segment {
  std::string object;  // its key in the store, "segments/<run>/<writer>-<number>"; empty if it is inlined
  Bytes inlined;       // a tiny segment is held here, and is not in the store
  Bytes first_key;
  Bytes last_key;
  uint64_t rows = 0;
  uint64_t size = 0;        // as stored
  uint64_t plain_size = 0;  // keys and values
  uint64_t index_size = 0;
  uint64_t min_stamp = 0;
  uint64_t max_stamp = 0;
  uint64_t deletions = 0;  // among the rows
  uint64_t layer = 0;      // the same for all that one merge wrote; 0 for a layer of its own
  // Only of a list.
  uint64_t listed = 0;      // how many segments it holds
  uint64_t depth = 0;       // their overlapDepth()
  uint64_t newer_than = 0;  // unless it is 0, those with no higher stamp are no part of this table

  bool isList() const { return listed > 0; }
  uint64_t objectSize() const { return isList() ? index_size : size; }
  // How many segments of it a lookup may have to read. No list is longer than the limit, whatever its entry says.
  size_t lanes() const { return isList() ? std::clamp<uint64_t>(depth, 1, kLongestList) : 1; }
  bool shows(const Segment& member) const { return newer_than == 0 || member.max_stamp > newer_than; }
  bool operator==(const Segment&) const = default;

  static constexpr size_t kLongestList = 256;
};

using Table = std::vector<Segment>;

// [from, to); an empty `to` has no end.
struct KeyRange {
  Bytes from;
  Bytes to;
  bool contains(ByteView key) const { return key >= from && (to.empty() || key < to); }
  bool covers(const Segment& entry) const { return contains(entry.first_key) && contains(entry.last_key); }
  bool overlaps(const Segment& entry) const { return entry.last_key >= from && (to.empty() || entry.first_key < to); }
};

// What a process writes. Tests and benchmarks make both smaller, to get the tables of billions of files from a few:
// through tableShape(), or with SHEAF_TEST_SEGMENT_BYTES and SHEAF_TEST_LIST_LENGTH. Readers do not depend on it.
struct TableShape {
  size_t segment_bytes = 8 * kMiB;
  size_t list_length = Segment::kLongestList;
};
TableShape& tableShape();

// The keys that start with `prefix`.
KeyRange prefixRange(ByteView prefix);
void append(Table& table, const Table& more);
uint64_t rowCount(const Table& table);
uint64_t storedBytes(const Table& table);
bool hasList(const Table& table);
// With those in its lists.
uint64_t segmentCount(const Table& table);

// What it takes to rewrite rows: their stored bytes bound the memory, and their plain bytes the time.
inline uint64_t mergeWork(uint64_t stored_size, uint64_t plain_size) { return stored_size + plain_size / 16; }
inline uint64_t mergeWork(const Segment& entry) { return mergeWork(entry.size, entry.plain_size); }
uint64_t mergeWork(const Table& table);
// Layers whose work is of one tier are worth merging with each other.
int tierOf(uint64_t work);

// An entry of a chain. A list is split into chains itself, its lanes, and each of those is a link.
struct ChainLink {
  const Segment* entry = nullptr;
  size_t lane = 0;
};
// In key order, and free of overlaps.
using Chain = std::vector<ChainLink>;

// The most segments that may overlap at one key: what a lookup may have to read.
size_t overlapDepth(const Table& table);
// Deals the entries out into overlapDepth() chains, which point into `table`.
std::vector<Chain> splitIntoChains(const Table& table);
Table entriesOf(const Chain& chain);
// The entries that may hold keys in `range`.
Table overlapping(const Table& table, const KeyRange& range);

// Takes new objects on their way to the store. No call waits.
class ObjectSink {
 public:
  virtual ~ObjectSink() = default;
  // A key that nobody else will use: "<kind>/<run>/<writer>-<number>". The run and the writer are
  // 16 hexadecimal digits, and the number is decimal.
  virtual std::string newKey(const ObjectKind& kind) = 0;
  virtual void add(std::string key, Buffer bytes) = 0;
  // An empty buffer for an object of up to this size, which add() can pass on with no copy.
  virtual Buffer takeBuffer(size_t /*bytes*/) { return {}; }
};

}  // namespace sheaf
