#pragma once

// The inside of a SegmentCache: how the parts of a segment are fetched and opened.

#include "table/block.h"
#include "table/loading_cache.h"
#include "table/reader.h"

namespace sheaf {

// How many segments one reader asks the store for at once.
constexpr size_t kSegmentReadsAtOnce = 32;

using BlockHandle = std::shared_ptr<const Block>;

// A segment's index: the top block, and the leaves, which stay sealed until they are needed.
struct SegmentIndex {
  SegmentIndex(Bytes leaves, Bytes top) : leaves(std::move(leaves)), top(std::move(top)) {}
  size_t memoryBytes() const { return leaves.size() + top.memoryBytes(); }

  Bytes leaves;
  Block top;
};

struct SegmentCache::State {
  // For segments that are not inlined. What is missing or unsound throws Error(kDamaged).
  std::shared_ptr<const SegmentIndex> index(const Segment& segment);
  BlockHandle leaf(const Segment& segment, const SegmentIndex& index, size_t number);
  Bytes fetch(const Segment& segment, uint64_t offset, uint64_t size);
  BlockHandle openBlock(const Segment& segment, uint64_t offset, ByteView sealed);

  Store& store;
  Sealer& sealer;
  LoadingCache<SegmentIndex> indexes;
  LoadingCache<Block> blocks;
};

inline BlockPointer pointerAt(const Block& index, size_t number) {
  return decode<BlockPointer>(index.rows()[number].value);
}

}  // namespace sheaf
