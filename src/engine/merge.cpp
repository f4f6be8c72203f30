#include "engine/merge.h"

#include <algorithm>

#include "engine/layers.h"
#include "engine/merge_task.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr size_t kMostFanIn = 1024;
// Where requests are dear.
constexpr size_t kWidestFanIn = 256;
// A shard's merges take this part of the fan-in. Each checkpoint names all layers that they have yet to take, and the
// run waits for the merge of those that are left when the stage ends.
constexpr size_t kTierShare = 4;
constexpr uint64_t kMostTieredLayer = 256 * kMiB;
// A pass for the smallest layers takes none that is this much larger than those which it needs.
constexpr uint64_t kLargestBystander = 16;
constexpr uint64_t kCrumbShare = 2;
// A first pass for the crumbs costs more than it saves, unless the table has so many segments' worth.
constexpr uint64_t kLeastSegmentsToThin = 8;
// A table gets lists once they save so many entries, in lengths of a list.
constexpr size_t kLeastSaving = 2;

Merge mergeInto(TableId output, size_t fan_in, std::optional<uint64_t> hidden_stamp = {}) {
  return {output, hidden_stamp, fan_in, newLayer(), newLayer()};
}

// The fewest of the smallest layers whose merging leaves them all no deeper than `depth`.
size_t layersToMerge(std::span<const Layer> layers, const Depths& depths, size_t depth, size_t fan_in) {
  size_t too_few = 0;
  size_t enough = layers.size();
  while (too_few + 1 < enough) {
    yieldIfBusy();
    const size_t count = (too_few + enough) / 2;
    size_t merged = 0;
    for (const Layer& layer : layers.first(count)) merged += layer.depth;
    const bool fits = depths.of(count, layers.size()) + mergesFor(merged, fan_in) <= depth;
    (fits ? enough : too_few) = count;
  }
  return enough;
}

uint64_t workOf(std::span<const Layer> layers) {
  uint64_t work = 0;
  for (const Layer& layer : layers) work += layer.work;
  return work;
}

// A pass costs a large table more than smaller requests would, so its last takes more layers at once.
size_t fanInOfLastPass(uint64_t work, size_t usual) {
  const uint64_t least_slice = largestPiece() / kWidestFanIn + 1;
  return std::max<uint64_t>(usual, std::min<uint64_t>(work / kPiecesForAllCores / least_slice, kWidestFanIn));
}

// Many small groups keep the cores as busy as the pieces of a large one would, and each fetches its layers whole. They
// must not leave the last pass more layers than it has `room` for.
size_t fanInOfFirstPass(uint64_t work, size_t deep, size_t room, size_t usual) {
  const uint64_t groups = std::clamp<uint64_t>(work / (2 * tableShape().segment_bytes), 1, room / 2 + 1);
  return std::clamp(mergesFor(deep, groups), usual / kTierShare, usual);
}

struct Pass {
  size_t layers = 0;  // the smallest
  size_t fan_in = 0;
  bool is_last = true;
};

Pass choosePass(std::span<const Layer> layers, const Depths& depths, size_t depth, size_t fan_in) {
  // A layer that is no larger than all below it goes along. Sizes then grow geometrically, and a row
  // is rewritten a logarithmic number of times.
  size_t count = layersToMerge(layers, depths, depth, fan_in);
  uint64_t work = 0;
  for (size_t i = 0; i < layers.size(); work += layers[i++].work) {
    if (i >= count && layers[i].workOfOne() <= work) count = i + 1;
  }
  const size_t deep = depths.of(0, count);
  const uint64_t all = workOf(layers.first(count));
  const size_t last_fan_in = fanInOfLastPass(all, fan_in);
  // A layer that is far smaller than the last pass's others would cost each of its pieces a request for a few rows.
  size_t crumbs = 0;
  while (crumbs < count && layers[crumbs].workOfOne() * kCrumbShare * last_fan_in < all) ++crumbs;
  const bool has_crumbs = depths.of(0, crumbs) >= fan_in / kTierShare &&
                          (deep > fan_in || all >= kLeastSegmentsToThin * tableShape().segment_bytes);
  if (deep <= last_fan_in && !has_crumbs) return {count, last_fan_in};
  // With two passes to go, the first rewrites only as much as makes the second fit. If that is most
  // of the work it takes all of their size, since each one less saves the second pass requests.
  const size_t needed = std::max(crumbs, layersToMerge(layers.first(count), depths, last_fan_in, fan_in));
  size_t first = 2 * workOf(layers.first(needed)) < all ? needed : count;
  while (layers[first - 1].workOfOne() / kLargestBystander > layers[needed - 1].workOfOne()) --first;
  const size_t room = last_fan_in - std::min(last_fan_in, depths.of(first, count));
  return {first, fanInOfFirstPass(workOf(layers.first(first)), depths.of(0, first), room, fan_in), /*is_last=*/false};
}

// Makes lists of neighbours where readers would pay for overlapping ones, or the table names too many segments itself.
bool planLists(Stage& stage, TableId table, std::span<const Layer> layers) {
  std::vector<Neighbours> groups = neighboursIn(layers);
  const bool is_long = stage.tables[table].size() >= groups.size() + kLeastSaving * tableShape().list_length;
  if (!is_long && std::ranges::none_of(groups, &Neighbours::tangled)) return false;
  Table& staying = stage.tables[table] = {};
  const uint64_t first_layer = newLayer();
  for (Neighbours& group : groups) {
    if (!group.tangled && (!is_long || group.entries.size() == 1)) {
      append(staying, group.entries);
      continue;
    }
    Merge merge = mergeInto(table, stage.merge_fan_in);
    merge.action = Merge::kList;
    merge.layer = group.layer != 0 ? group.layer : first_layer + 2 * group.chain;
    merge.inputs = std::move(group.entries);
    stage.tasks.push_back(makeTask(kMergeKind, merge));
  }
  return true;
}

}  // namespace

size_t mergeFanIn(const Store& store) {
  return std::clamp(kLeastFanIn * kMiB / std::max<size_t>(store.requestCostBytes(), 1), kLeastFanIn, kMostFanIn);
}

size_t mergeFanIn(SegmentCache& cache) {
  return std::max(mergeFanIn(cache.state().store), cache.state().shared != nullptr ? kWidestFanIn : 0);
}

bool planMerge(Stage& stage, TableId table, size_t depth, Deletions if_whole, uint64_t hidden_stamp) {
  SHEAF_ASSERT(depth > 0);
  const auto found = stage.tables.find(table);
  if (found == stage.tables.end()) return false;
  const std::vector<Layer> all = layersOf(found->second);
  const std::span layers(all);
  const Depths depths(layers);
  if (depths.of() <= depth) return planLists(stage, table, layers);

  const auto [count, fan_in, is_last] = choosePass(layers, depths, depth, stage.merge_fan_in);
  found->second = entriesOf(layers.subspan(count));
  const bool hides = found->second.empty() && if_whole == Deletions::kHide;
  Merge merge = mergeInto(table, fan_in, hides ? std::optional(hidden_stamp) : std::nullopt);
  merge.whole_work = workOf(layers.first(count));
  addMerge(stage.tasks, merge, entriesOf(layers.first(count)));
  return true;
}

bool flattensInOnePass(const Stage& stage, TableId table) {
  const std::vector<Layer> layers = layersOf(tableOf(stage.tables, table));
  const Depths depths(layers);
  return depths.of() <= 1 || choosePass(layers, depths, 1, stage.merge_fan_in).is_last;
}

std::vector<Task> takeTierMerges(Tables& tables, size_t fan_in) {
  fan_in /= kTierShare;
  std::vector<Task> tasks;
  for (auto& [id, table] : tables) {
    if (table.size() < fan_in) continue;
    Table loose;
    for (Segment& entry : std::exchange(table, {})) (entry.isList() ? table : loose).push_back(std::move(entry));
    std::map<int, std::vector<Layer>> tiers;
    for (Layer& layer : layersOf(loose)) tiers[tierOf(layer.work)].push_back(std::move(layer));
    for (const auto& [tier, layers] : tiers) {
      const size_t count = layers.front().work > kMostTieredLayer ? 0 : layers.size() / fan_in * fan_in;
      append(table, entriesOf(std::span(layers).subspan(count)));
      if (count > 0) addMerge(tasks, mergeBeside(id, fan_in), entriesOf(std::span(layers).first(count)));
    }
  }
  return tasks;
}

}  // namespace sheaf
