#pragma once

// A table is a bag of immutable sorted segments. Of the rows with one key, the highest stamp wins;
// at equal stamps a value beats a deletion, and the greater value the lesser. So the order of the
// segments means nothing, and a row that is written twice falls together.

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
  bool operator==(const Segment&) const = default;
};

using Table = std::vector<Segment>;

// [from, to); an empty `to` has no end.
struct KeyRange {
  Bytes from;
  Bytes to;
  bool contains(ByteView key) const { return key >= from && (to.empty() || key < to); }
};

// The keys that start with `prefix`.
KeyRange prefixRange(ByteView prefix);
uint64_t rowCount(const Table& table);
uint64_t storedBytes(const Table& table);
// The most segments that overlap at one key: what a lookup may have to read.
size_t overlapDepth(const Table& table);
// Deals the segments out into overlapDepth() chains, each in key order and free of overlaps.
std::vector<Table> splitIntoChains(Table table);
// The segments that may hold keys in `range`.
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
