#pragma once

// The task that cuts a table into pieces has read its indexes. If it hands on where each piece's blocks lie, the tasks
// that read the pieces need no index, which would cost them a second request for each segment.

#include "table/reader.h"

namespace sheaf {

// Blocks that follow each other in a segment. An inlined segment has none.
struct BlockRun {
  uint64_t offset = 0;
  std::vector<uint64_t> sizes;
};

// For each range, the blocks that may hold its rows: a run for each of overlapping(segments, range). None of
// `segments` may be a list.
std::vector<std::vector<BlockRun>> locateBlocks(SegmentCache& cache, const Table& segments,
                                                const std::vector<KeyRange>& ranges);

// As TableReader::scanWhole() with deletions, of the segments that overlap the range. They must outlive the cursor.
// Without runs it reads the indexes.
Cursor scanBlocks(SegmentCache& cache, const Table& segments, const KeyRange& range, std::vector<BlockRun> runs);

uint64_t storedBytes(const std::vector<BlockRun>& runs);

}  // namespace sheaf
