#include "table/block_runs.h"

#include <numeric>

#include "table/segment_cache.h"

namespace sheaf {
namespace {

BlockRun blocksIn(SegmentCache::State& cache, const Segment& segment, const SegmentIndex& index,
                  const KeyRange& range) {
  BlockRun run;
  for (size_t number = index.top.floor(range.from); number < index.top.rows().size(); ++number) {
    const BlockHandle leaf = cache.leaf(segment, index, number);
    for (size_t slot = leaf->floor(range.from); slot < leaf->rows().size(); ++slot) {
      if (!range.to.empty() && leaf->rows()[slot].key >= range.to) return run;
      const BlockPointer block = pointerAt(*leaf, slot);
      if (run.sizes.empty()) run.offset = block.offset;
      run.sizes.push_back(block.size);
    }
  }
  return run;
}

}  // namespace

std::vector<std::vector<BlockRun>> locateBlocks(SegmentCache& cache, const Table& segments,
                                                const std::vector<KeyRange>& ranges) {
  std::vector<std::vector<BlockRun>> runs(ranges.size(), std::vector<BlockRun>(segments.size()));
  cache.state().loadSideBySide(segments.size(), [&](size_t i) {
    if (segments[i].object.empty()) return;
    const auto index = cache.state().index(segments[i], /*with_data=*/false);
    for (size_t k = 0; k < ranges.size(); ++k) {
      if (ranges[k].overlaps(segments[i])) runs[k][i] = blocksIn(cache.state(), segments[i], *index, ranges[k]);
    }
    yieldIfBusy();
  });
  std::vector<std::vector<BlockRun>> located(ranges.size());
  for (size_t k = 0; k < ranges.size(); ++k) {
    for (size_t i = 0; i < segments.size(); ++i) {
      if (ranges[k].overlaps(segments[i])) located[k].push_back(std::move(runs[k][i]));
    }
  }
  return located;
}

uint64_t storedBytes(const std::vector<BlockRun>& runs) {
  uint64_t bytes = 0;
  for (const BlockRun& run : runs) bytes = std::accumulate(run.sizes.begin(), run.sizes.end(), bytes);
  return bytes;
}

}  // namespace sheaf
