#pragma once

// A walker that waits for its source writes a small layer with each report. Where requests are dear, a merge takes few
// layers at once, so all rows would be read back just to make larger ones. Instead a walker keeps the bytes of its last
// small layers, and its job has it merge those itself. Another walker can run the same task from the store.

#include <deque>

#include "engine/program.h"

namespace sheaf {

// The walker's side. It lasts for one stage, so no reader of a later one is served from it.
class OwnLayers {
 public:
  OwnLayers(SegmentCache& cache, const Stage& stage) : cache_(cache), fan_in_(stage.merge_fan_in) {}

  // For a layer that is this one segment.
  void keep(TableId table, const Segment& segment, ByteView stored);

 private:
  SegmentCache& cache_;
  size_t fan_in_;
  std::map<TableId, std::deque<std::shared_ptr<const Bytes>>> kept_;
};

// What the keys of a walker's segments begin with, if its report tells.
std::optional<std::string> writerOf(const Tables& reported);

// The job's side. Takes the layers that this writer keeps out of `tables`. It returns the merges of those that are
// enough, and moves the others to `waiting`.
std::vector<Task> takeOwnMerges(Tables& tables, std::string_view writer, size_t fan_in, Tables& waiting);

}  // namespace sheaf
