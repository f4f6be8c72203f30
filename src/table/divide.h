#pragma once

#include "table/segment_cache.h"

namespace sheaf {

struct Division {
  enum Measure : uint8_t { kRows, kWork };
  Measure measure = kRows;
  uint64_t least = 0;  // in each range
  size_t most_ranges = 0;
  size_t group_bytes = 0;
};

// TableReader::divide(), for a table that is split into chains.
std::vector<KeyRange> divideChains(SegmentCache::State& cache, const std::vector<Chain>& chains, const KeyRange& range,
                                   const Division& division);

}  // namespace sheaf
