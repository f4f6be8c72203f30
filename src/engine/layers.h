#pragma once

// A table as the planning of merges sees it. Nothing here reads a list.

#include <span>

#include "table/table.h"

namespace sheaf {

// What one merge wrote, or one entry that has no layer.
struct Layer {
  Table entries;  // by their first keys
  uint64_t work = 0;
  size_t depth = 1;  // more in a list of many small layers

  uint64_t workOfOne() const { return work / depth; }
};

// The smallest first.
std::vector<Layer> layersOf(const Table& table);
Table entriesOf(std::span<const Layer> layers);

// How deep some of a table's layers lie. Lists that several shards have made of one layer overlap, though their
// segments do not, so this may be less than overlapDepth().
class Depths {
 public:
  // `layers` must outlive it.
  explicit Depths(std::span<const Layer> layers);

  // Of the layers in [first, end).
  size_t of(size_t first = 0, size_t end = SIZE_MAX) const;

 private:
  struct Edge {
    ByteView key;
    bool ends = false;
    size_t layer = 0;
    auto operator<=>(const Edge&) const = default;
  };

  std::span<const Layer> layers_;
  std::vector<Edge> edges_;
};

// Entries of one layer that belong in the same lists.
struct Neighbours {
  Table entries;
  uint64_t layer = 0;
  size_t chain = 0;      // if they have no layer in common: those with the same number may get one
  bool tangled = false;  // a list overlaps another entry
};

// Each entry is in one of them. Entries that are alone in their layers are taken together.
std::vector<Neighbours> neighboursIn(std::span<const Layer> layers);

}  // namespace sheaf
