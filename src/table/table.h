#pragma once

// A table is a bag of immutable sorted segments. Of the rows with one key, the highest stamp wins;
// at equal stamps a value beats a deletion, and the greater value the lesser. So the order of the
// segments means nothing, and a row that is written twice falls together.

#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace sheaf {

struct Row {
  ByteView key;
  ByteView value;
  uint64_t stamp = 0;
  bool deleted = false;
};

struct Segment {
  std::string object;  // its key in the store
  Bytes inlined;       // a tiny segment is held here, and is not in the store
  Bytes first_key;
  Bytes last_key;
  uint64_t rows = 0;
  uint64_t size = 0;        // as stored
  uint64_t plain_size = 0;  // keys and values
  uint64_t index_size = 0;
  uint64_t min_stamp = 0;
  uint64_t max_stamp = 0;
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
// The most segments that overlap at one key: what a lookup may have to read.
size_t overlapDepth(const Table& table);
// The segments that may hold keys in `range`.
Table overlapping(const Table& table, const KeyRange& range);

// Takes new objects on their way to the store. No call waits.
class ObjectSink {
 public:
  virtual ~ObjectSink() = default;
  // A key that nobody else will use: "<kind>/<run>/<writer>-<number>".
  virtual std::string newKey(std::string_view kind) = 0;
  virtual void add(std::string key, Bytes bytes) = 0;
};

}  // namespace sheaf
