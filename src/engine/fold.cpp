// planFold() of engine/merge.h. journal/folding-by-ranges.md has the figures behind the shares.

#include <algorithm>

#include "engine/layers.h"
#include "engine/merge_task.h"

namespace sheaf {
namespace {

// The upper layers may be this part of the bottom one, or of a whole segment.
constexpr uint64_t kShareOfBottom = 4;
constexpr uint64_t kShareOfSegment = 2;
// They are cut into equal parts, and a fold takes so many that lie together.
constexpr size_t kUpperParts = 16;
constexpr size_t kFoldedParts = 4;
constexpr size_t kBottomParts = 64;

// Where the upper rows lie over the fewest of the bottom's, so that they are the cheapest to get rid of.
KeyRange densestRange(SegmentCache& cache, const Table& upper, const Table& bottom) {
  const std::vector<KeyRange> parts = TableReader(cache, upper).divideWork({}, 1, kUpperParts);
  const std::vector<KeyRange> below = TableReader(cache, bottom).divideWork({}, 1, kBottomParts);
  const size_t folded = std::max<size_t>(parts.size() * kFoldedParts / kUpperParts, 1);
  std::vector<KeyRange> choices;
  for (size_t i = 0; i + folded <= parts.size(); ++i) choices.push_back({parts[i].from, parts[i + folded - 1].to});
  return std::ranges::min(choices, {}, [&](const KeyRange& range) {
    return std::ranges::count_if(below, [&](const KeyRange& part) { return range.contains(part.from); });
  });
}

}  // namespace

bool planFold(Stage& stage, SegmentCache& cache, TableId table, uint64_t hidden_stamp) {
  const std::vector<Layer> layers = layersOf(stage.tables[table]);
  if (layers.size() < 2) return false;
  const Layer& bottom = layers.back();
  const Table upper = entriesOf(std::span(layers).first(layers.size() - 1));
  if (mergeWork(upper) <= std::max(bottom.work / kShareOfBottom, tableShape().segment_bytes / kShareOfSegment))
    return false;
  const KeyRange range = densestRange(cache, upper, bottom.entries);

  // An entry that reaches out of the range is cut. What it has outside stays in its layer.
  Table staying;
  Merge merge{table, {}, stage.merge_fan_in};
  for (const Layer& layer : layers) {
    merge.layer = layer.entries[0].layer != 0 ? layer.entries[0].layer : newLayer();
    Table before;
    Table after;
    for (const Segment& entry : layer.entries) {
      if (!range.overlaps(entry)) {
        staying.push_back(entry);
        continue;
      }
      if (entry.first_key < range.from) before.push_back(entry);
      if (!range.to.empty() && entry.last_key >= range.to) after.push_back(entry);
    }
    for (const auto& [outside, entries] : {std::pair(KeyRange{{}, range.from}, before), {{range.to, {}}, after}}) {
      merge.range = outside;
      merge.more_layers = newLayer();
      addMerge(stage.tasks, merge, entries);
    }
  }
  // It has the layer of the bottom, which came last.
  merge.range = range;
  merge.more_layers = newLayer();
  merge.hidden_stamp = hidden_stamp;
  addMerge(stage.tasks, merge, overlapping(stage.tables[table], range));
  stage.tables[table] = std::move(staying);
  return true;
}

}  // namespace sheaf
