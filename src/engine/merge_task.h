#pragma once

// The inside of engine/merge.h: the state of a merge's task, and how a merge becomes tasks.

#include "base/fiber.h"
#include "engine/excerpt.h"
#include "engine/merge.h"
#include "table/block_runs.h"

namespace sheaf {

inline uint64_t newLayer() { return randomNumber() | 1; }

struct Merge {
  enum Action : uint8_t {
    kPassOn,   // the inputs stay as they are, in this layer
    kRewrite,  // they are segments, and no deeper than the fan-in
    kOpen,     // read their lists, and plan the merge of what those hold
    kList,     // put their segments into new lists
    kGiveUp,   // engine/optional_work.h
  };

  TableId output = 0;
  std::optional<uint64_t> hidden_stamp;  // deletions up to it are dropped
  uint64_t fan_in = kLeastFanIn;
  uint64_t layer = 0;
  uint64_t more_layers = 0;  // if the result does not fit into one, the others count on from here
  Action action = kOpen;
  uint64_t piece = 0;   // of kRewrite; if it is 0, the first step chooses it
  bool is_cut = false;  // `range` holds few enough segments to open
  KeyRange range;       // other tasks see to the rest of the inputs
  Table inputs;
  ExcerptTables excerpt;  // it is made if any key is wanted, and `hidden_stamp` shows that all inputs are there
  Table wanted;
  std::vector<BlockRun> runs;  // of `inputs`, in a piece that is not to be cut again
  uint64_t whole_work = 0;     // of all that the stage merges of this table
  bool is_optional = false;
};

// A table is cut into so many pieces, if its requests allow it. None is larger than this, or twice that in a huge
// merge.
constexpr uint64_t kPiecesForAllCores = 96;
inline uint64_t largestPiece() { return 6 * tableShape().segment_bytes; }

// Nothing waits for a merge beside other tasks, so it takes large pieces, and few requests.
inline Merge mergeBeside(TableId output, size_t fan_in) {
  return {output, {}, fan_in, newLayer(), newLayer(), Merge::kOpen, tableShape().segment_bytes * 11 / 4};
}

inline size_t mergesFor(size_t depth, size_t fan_in) { return (depth + fan_in - 1) / fan_in; }

// Adds the tasks that merge `inputs` as `how` says, within its range. Deletions are dropped only if one pass takes all.
void addMerge(std::vector<Task>& tasks, const Merge& how, Table inputs);

}  // namespace sheaf
