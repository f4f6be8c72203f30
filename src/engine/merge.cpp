#include "engine/merge.h"

#include <algorithm>
#include <bit>
#include <span>

#include "base/fiber.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

constexpr size_t kMostFanIn = 1024;
// Each checkpoint lists all of a shard's segments.
constexpr size_t kMostInTier = 256;
constexpr size_t kFanOut = 64;
constexpr uint64_t kLeastStayingWork = 256 * kKiB;
// A shard's layers of one tier differ in size by less than 2^kTierBits.
constexpr int kTierBits = 4;
constexpr uint64_t kMostTieredLayer = 256 * kMiB;

struct Merge {
  TableId output = 0;
  std::optional<uint64_t> hidden_stamp;  // deletions up to it are dropped
  uint64_t layer = 0;
  bool rewrites = false;  // or else the inputs stay as they are
  uint64_t piece = 0;     // the first step chooses it
  KeyRange range;
  Table inputs;
};

struct Layer {
  uint64_t work = 0;
  Table segments;
};

uint64_t workOf(const Segment& segment) { return mergeWork(segment.size, segment.plain_size); }

void append(Table& table, const Table& more) { table.insert(table.end(), more.begin(), more.end()); }

// The smallest first.
std::vector<Layer> layersOf(const Table& table) {
  std::vector<Layer> layers;
  std::map<uint64_t, size_t> places;
  for (const Segment& segment : table) {
    const size_t place =
        segment.layer == 0 ? layers.size() : places.try_emplace(segment.layer, layers.size()).first->second;
    if (place == layers.size()) layers.emplace_back();
    layers[place].work += workOf(segment);
    layers[place].segments.push_back(segment);
  }
  std::ranges::sort(layers, {}, &Layer::work);
  return layers;
}

Table segmentsOf(std::span<const Layer> layers) {
  Table table;
  for (const Layer& layer : layers) append(table, layer.segments);
  return table;
}

size_t mergesFor(size_t depth, size_t fan_in) { return (depth + fan_in - 1) / fan_in; }

// One merge, whose inputs are no deeper than the fan-in. Large segments that overlap no other stay, and
// each stretch between them is a task.
void addMerge(std::vector<Task>& tasks, TableId output, Table inputs, std::optional<uint64_t> hidden_stamp) {
  Merge staying{output, hidden_stamp, randomNumber() | 1};
  Merge stretch = staying;
  stretch.rewrites = true;
  const auto finish = [&](Merge& merge) {
    if (!merge.inputs.empty()) tasks.push_back(makeTask(kMergeKind, merge));
    merge.inputs.clear();
  };

  std::ranges::sort(inputs, {}, &Segment::first_key);
  ByteView reach;
  for (size_t i = 0; i < inputs.size(); ++i) {
    const Segment& segment = inputs[i];
    const bool alone =
        (i == 0 || reach < segment.first_key) && (i + 1 == inputs.size() || segment.last_key < inputs[i + 1].first_key);
    const bool stays = alone && workOf(segment) >= kLeastStayingWork && (!hidden_stamp || segment.deletions == 0);
    if (stays) finish(stretch);
    (stays ? staying : stretch).inputs.push_back(segment);
    reach = std::max<ByteView>(reach, segment.last_key);
  }
  finish(stretch);
  finish(staying);
}

// The fewest of the smallest layers whose merging leaves the table no deeper than `depth`.
size_t layersToMerge(std::span<const Layer> layers, size_t depth, size_t fan_in) {
  size_t too_few = 0;
  size_t enough = layers.size();
  while (too_few + 1 < enough) {
    const size_t count = (too_few + enough) / 2;
    const bool fits = overlapDepth(segmentsOf(layers.subspan(count))) + mergesFor(count, fan_in) <= depth;
    (fits ? enough : too_few) = count;
  }
  return enough;
}

}  // namespace

size_t mergeFanIn(const Store& store) {
  return std::clamp(kLeastFanIn * kMiB / std::max<size_t>(store.requestCostBytes(), 1), kLeastFanIn, kMostFanIn);
}

std::vector<Task> mergeTasks(TableId output, Table inputs, size_t fan_in, Deletions deletions, uint64_t hidden_stamp) {
  const std::vector<Table> chains = splitIntoChains(std::move(inputs));
  std::vector<Table> groups(mergesFor(chains.size(), fan_in));
  for (size_t i = 0; i < chains.size(); ++i) append(groups[i % groups.size()], chains[i]);
  const bool hides = deletions == Deletions::kHide && groups.size() == 1;
  std::vector<Task> tasks;
  for (Table& group : groups)
    addMerge(tasks, output, std::move(group), hides ? std::optional(hidden_stamp) : std::nullopt);
  return tasks;
}

bool planMerge(Stage& stage, TableId table, size_t depth, Deletions if_whole, uint64_t hidden_stamp) {
  SHEAF_ASSERT(depth > 0);
  const size_t fan_in = stage.merge_fan_in;
  const auto found = stage.tables.find(table);
  if (found == stage.tables.end() || overlapDepth(found->second) <= depth) return false;
  const std::vector<Layer> all = layersOf(found->second);
  const std::span layers(all);

  // A layer that is no larger than all below it goes along. Sizes then grow geometrically, and a row
  // is rewritten a logarithmic number of times.
  size_t count = layersToMerge(layers, depth, fan_in);
  uint64_t work = 0;
  for (size_t i = 0; i < layers.size(); work += layers[i++].work) {
    if (i >= count && layers[i].work <= work) count = i + 1;
  }
  // With two passes to go, the first rewrites only as much as makes the second fit. If that is most
  // of the layers it takes all of their size, since each one less saves the second pass requests.
  if (overlapDepth(segmentsOf(layers.first(count))) > fan_in) {
    const size_t needed = layersToMerge(layers.first(count), fan_in, fan_in);
    if (2 * needed < count) count = needed;
    while (layers[count - 1].work >> kTierBits > layers[needed - 1].work) --count;
  }

  found->second = segmentsOf(layers.subspan(count));
  const Deletions deletions = found->second.empty() ? if_whole : Deletions::kShow;
  for (Task& task : mergeTasks(table, segmentsOf(layers.first(count)), fan_in, deletions, hidden_stamp))
    stage.tasks.push_back(std::move(task));
  return true;
}

std::vector<Task> takeTierMerges(Tables& tables, size_t fan_in) {
  fan_in = std::min(fan_in, kMostInTier);
  std::vector<Task> tasks;
  for (auto& [id, table] : tables) {
    if (table.size() < fan_in) continue;
    std::map<int, std::vector<Layer>> tiers;
    for (Layer& layer : layersOf(table)) {
      tiers[static_cast<int>(std::bit_width(layer.work)) / kTierBits].push_back(std::move(layer));
    }
    table.clear();
    for (const auto& [tier, layers] : tiers) {
      const uint64_t work = layers.front().work;
      const size_t count = work > kMostTieredLayer ? 0 : layers.size() / fan_in * fan_in;
      append(table, segmentsOf(std::span(layers).subspan(count)));
      for (Task& task : mergeTasks(id, segmentsOf(std::span(layers).first(count)), fan_in, Deletions::kShow)) {
        tasks.push_back(std::move(task));
      }
    }
  }
  return tasks;
}

Table mergedSegments(const std::vector<Task>& tasks) {
  Table segments;
  for (const Task& task : tasks) {
    if (task.kind == kMergeKind) append(segments, decode<Merge>(task.state).inputs);
  }
  return segments;
}

std::set<std::string> mergeInputs(const std::vector<Task>& tasks) {
  std::set<std::string> objects;
  for (Segment& segment : mergedSegments(tasks)) objects.insert(std::move(segment.object));
  return objects;
}

void runMerge(const Task& task, Step& step, Services& services, ObjectSink& sink) {
  auto merge = decode<Merge>(task.state);
  Table result = std::exchange(merge.inputs, {});
  if (merge.rewrites) {
    const Table inputs = std::move(result);
    if (merge.piece == 0) merge.piece = pieceWork(services.cache, inputs);
    TableReader reader(services.cache, inputs);
    const auto stateOf = [&](const KeyRange& range) {
      Merge part = merge;
      part.range = range;
      part.inputs = overlapping(inputs, range);
      return encode(part);
    };
    const Partitioning how{kMergeKind, merge.piece, 0, 1, kFanOut, Partitioning::kMergeWork, stateOf};
    if (spawnPartitions(reader, merge.range, how, step)) return;
    const Budget::Lease room = services.cache.holdPiece(inputs, merge.piece);
    SegmentWriter writer(services.sealer, sink);
    for (Cursor rows = reader.scanWhole(merge.range, Deletions::kShow); rows.row() != nullptr; rows.next()) {
      const Row& row = *rows.row();
      if (!row.deleted || !merge.hidden_stamp || row.stamp > *merge.hidden_stamp) writer.add(row);
    }
    result = writer.finish();
  }
  for (Segment& segment : result) segment.layer = merge.layer;
  step.attach(merge.output, result);
}

}  // namespace sheaf
