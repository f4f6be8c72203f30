#pragma once

#include <map>

#include "base/codec.h"
#include "table/fixture.h"
#include "table/lists.h"

namespace sheaf {

// A table beside a map that says what it must hold.
struct Model {
  struct Cell {
    uint64_t stamp = 0;
    bool present = false;
    Bytes value;
    auto operator<=>(const Cell&) const = default;
  };
  using Cells = std::map<Bytes, Cell>;

  explicit Model(uint64_t seed) : random(seed) { store.request_cost = 8 * kKiB << seed % 4 * 2; }

  static Bytes numberKey(uint64_t number) {
    Bytes key;
    Encoder(key).fixed64(number);
    return key;
  }

  // Of any length, with long shared prefixes, zeros and high bytes.
  Bytes randomKey(uint64_t keys) {
    const uint64_t number = random() % keys;
    const Bytes prefix(number % 4 * 9, number % 3 == 0 ? '\0' : '\xff');
    return number == 0 ? Bytes() : prefix + numberKey(number / 5).substr(5) + Bytes(number % 5, '\0');
  }

  void add(const Row& row) {
    buffer.add(row);
    const Cell cell{row.stamp, !row.deleted, Bytes(row.value)};
    const auto [place, added] = cells.emplace(row.key, cell);
    place->second = std::max(place->second, cell);
  }

  void drain() {
    for (Segment& segment : buffer.drain(sealer, sink)) table.push_back(std::move(segment));
    sink.storeIn(store);
  }

  // As a shard does it.
  void gather() {
    gatherLoose(table, sealer, sink);
    sink.storeIn(store);
  }

  void addRandomLayer(size_t rows, uint64_t keys) {
    for (size_t i = 0; i < rows; ++i) {
      const bool deleted = random() % 5 == 0;
      const Bytes value = deleted ? Bytes() : randomBytes(random() % 200 == 0 ? 20000 : random() % 60);
      add({randomKey(keys), value, random() % 3, deleted});
    }
    drain();
  }

  Cells expected(const KeyRange& range, Deletions deletions) const {
    Cells found;
    for (const auto& [key, cell] : cells) {
      if (range.contains(key) && (cell.present || deletions == Deletions::kShow)) found.emplace(key, cell);
    }
    return found;
  }

  static Cell cellOf(const Row& row) { return {row.stamp, !row.deleted, Bytes(row.value)}; }

  static Cells readAll(Cursor cursor) {
    Cells found;
    for (; cursor.row() != nullptr; cursor.next()) {
      EXPECT_TRUE(found.empty() || found.rbegin()->first < cursor.row()->key);
      found.emplace_hint(found.end(), cursor.row()->key, cellOf(*cursor.row()));
    }
    return found;
  }

  std::mt19937_64 random;
  WatchedStore store;
  Sealer sealer{testKey()};
  SegmentCache cache{store, sealer, kMiB};
  BufferedSink sink;
  RowBuffer buffer;
  Table table;
  Cells cells;
};

}  // namespace sheaf
