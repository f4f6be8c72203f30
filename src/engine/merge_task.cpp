#include "engine/merge_task.h"

#include <algorithm>

#include "engine/layers.h"
#include "engine/optional_work.h"
#include "engine/partition.h"
#include "table/lists.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr size_t kFanOut = 64;
// A task that finds the blocks of its pieces has at least so many to cut, unless the merge has fewer.
constexpr size_t kLeastLocatedPieces = 16;
constexpr size_t kMostLocatedPieces = 256;
// It reads the indexes of up to a thousand segments, several times over.
constexpr size_t kCuttingCacheBytes = 160 * kMiB;
constexpr uint64_t kLeastPiece = 256 * kKiB;
constexpr uint64_t kPiecesOfHugeMerge = 256;
constexpr uint64_t kMostRowsInPiece = 4'000'000;
// A segment is too small to stay if it is less than this part of a whole one.
constexpr uint64_t kStayingShare = 32;
// What one task opens: in lengths of a list, and in layers.
constexpr size_t kMostOpenedLists = 64;
constexpr size_t kMostOpenedDepth = 1024;
constexpr size_t kSamplesInPart = 64;

uint64_t layerOf(const Merge& merge, size_t number) {
  return number == 0 ? merge.layer : merge.more_layers + 2 * number;
}

// Large entries that overlap no other stay, and each stretch between them is a task.
void addStretches(std::vector<Task>& tasks, Merge stretch, Table inputs) {
  Merge staying = stretch;
  staying.action = Merge::kPassOn;
  const auto finish = [&](Merge& merge) {
    if (!merge.inputs.empty()) tasks.push_back(makeTask(kMergeKind, merge));
    merge.inputs.clear();
  };

  std::ranges::sort(inputs, {}, &Segment::first_key);
  ByteView reach;
  for (size_t i = 0; i < inputs.size(); ++i) {
    const Segment& entry = inputs[i];
    const bool alone = (i == 0 || reach < entry.first_key) && entry.lanes() == 1 &&
                       (i + 1 == inputs.size() || entry.last_key < inputs[i + 1].first_key);
    const bool stays = alone && stretch.range.covers(entry) &&
                       mergeWork(entry) >= tableShape().segment_bytes / kStayingShare &&
                       (!stretch.hidden_stamp || entry.deletions == 0);
    if (stays) finish(stretch);
    (stays ? staying : stretch).inputs.push_back(entry);
    reach = std::max<ByteView>(reach, entry.last_key);
  }
  finish(stretch);
  finish(staying);
}

// Each is no deeper than the fan-in.
std::vector<Table> groupSegments(const Table& segments, size_t fan_in) {
  const std::vector<Chain> chains = splitIntoChains(segments);
  std::vector<Table> groups(mergesFor(chains.size(), fan_in));
  for (size_t i = 0; i < chains.size(); ++i) append(groups[i % groups.size()], entriesOf(chains[i]));
  return groups;
}

// Each is about as deep as one task may open.
std::vector<Table> groupLayers(const Table& entries) {
  std::vector<Layer> layers = layersOf(entries);
  std::vector<Table> groups(mergesFor(Depths(layers).of(), kMostOpenedDepth));
  std::ranges::sort(layers, {}, [](const Layer& layer) { return ByteView(layer.entries[0].first_key); });
  for (size_t i = 0; i < layers.size(); ++i) append(groups[i % groups.size()], layers[i].entries);
  return groups;
}

// If the inputs hold too many segments for one task, spawns tasks for parts of the range.
bool spawnCuts(Merge merge, const Table& inputs, Step& step, SegmentCache::State& cache) {
  const size_t most = kMostOpenedLists * tableShape().list_length;
  if (std::exchange(merge.is_cut, true) || segmentCount(inputs) <= most) return false;
  std::vector<Bytes> samples;
  size_t seen = 0;
  forEachSegment(cache.store, cache.sealer, inputs, [&](Segment segment) {
    if (merge.range.contains(segment.first_key) && ++seen % (most / kSamplesInPart) == 0)
      samples.push_back(std::move(segment.first_key));
  });
  std::ranges::sort(samples);
  const auto spawnUpTo = [&](const Bytes& to) {
    merge.range.to = to;
    merge.inputs = overlapping(inputs, merge.range);
    step.spawn(makeTask(kMergeKind, merge));
    merge.range.from = to;
  };
  const Bytes end = merge.range.to;
  for (size_t i = kSamplesInPart; i < samples.size(); i += kSamplesInPart) {
    if (samples[i] > merge.range.from) spawnUpTo(samples[i]);
  }
  spawnUpTo(end);
  return true;
}

void openLists(const Merge& merge, const Table& inputs, Step& step, SegmentCache::State& cache) {
  Table segments;
  forEachSegment(cache.store, cache.sealer, inputs, [&](Segment segment) {
    if (merge.range.overlaps(segment)) segments.push_back(std::move(segment));
  });
  std::vector<Task> tasks;
  addMerge(tasks, merge, std::move(segments));
  for (Task& task : tasks) step.spawn(std::move(task));
}

void makeLists(const Merge& merge, const Table& inputs, Step& step, SegmentCache::State& cache, ObjectSink& sink) {
  Table segments;
  forEachSegment(cache.store, cache.sealer, inputs, [&](Segment segment) {
    if (merge.range.contains(segment.first_key)) segments.push_back(std::move(segment));
  });
  const std::vector<Chain> chains = splitIntoChains(segments);
  for (size_t i = 0; i < chains.size(); ++i)
    step.attach(merge.output, writeLists(entriesOf(chains[i]), layerOf(merge, i), cache.sealer, sink));
}

void passOn(const Merge& merge, Table entries, Step& step) {
  for (Segment& entry : entries) entry.layer = merge.layer;
  step.attach(merge.output, entries);
}

// Each piece makes a request for every layer, and two where a segment ends. If those are cheap, or the run's cache
// joins them, only a huge merge takes a whole request's worth from each: it has pieces enough for all cores.
uint64_t pieceByRequests(const SegmentCache::State& cache, size_t depth, uint64_t whole_work) {
  const uint64_t worth = cache.store.requestCostBytes() * depth;
  const bool is_dear = requestsAreDear(cache.store) && cache.shared == nullptr;
  return std::min(is_dear ? 2 * worth : std::min(worth, whole_work / kPiecesOfHugeMerge), 2 * largestPiece());
}

// For a merge that the run waits for.
uint64_t urgentPiece(SegmentCache& cache, const Table& inputs, uint64_t whole_work) {
  const Store& store = cache.state().store;
  const uint64_t work = mergeWork(inputs);
  // That which fills a segment, and leaves little room for a second.
  const uint64_t segment = tableShape().segment_bytes * 9 / 10 * (16 * work / (storedBytes(inputs) + 1)) / 16 + 1;
  const uint64_t for_all_cores = std::max(work / kPiecesForAllCores, segment);
  const uint64_t least =
      std::min(for_all_cores, std::max(pieceWork(cache, inputs), requestsAreDear(store) ? segment : 0));
  const uint64_t by_requests = pieceByRequests(cache.state(), overlapDepth(inputs), std::max(work, whole_work));
  // Rows that take next to no bytes still take time.
  const uint64_t by_rows = (work / (rowCount(inputs) + 1) + 1) * kMostRowsInPiece;
  const uint64_t piece = std::max(std::min(std::max(least, by_requests), by_rows), kLeastPiece);
  return piece <= segment ? piece : (piece + segment / 2) / segment * segment;
}

// If the range is too large for one step, spawns its parts.
bool spawnPieces(const Merge& merge, const Table& inputs, Step& step, Services& services) {
  SegmentCache cache(services.cache.state().store, services.sealer, kCuttingCacheBytes);
  cache.state().shared = services.cache.state().shared;
  TableReader reader(cache, inputs);
  // Parts of this size are cut with hardly any index.
  const uint64_t coarse = (overlapDepth(inputs) + 4) * tableShape().segment_bytes * 5 / 4;
  const uint64_t part_work =
      std::clamp(coarse, kLeastLocatedPieces * merge.piece, kMostLocatedPieces / 4 * merge.piece);
  std::vector<KeyRange> ranges = reader.divideWork(merge.range, part_work, kFanOut);
  std::vector<std::vector<BlockRun>> runs(ranges.size());
  if (ranges.size() == 1) {
    ranges = reader.divideWork(merge.range, merge.piece, kMostLocatedPieces);
    if (ranges.size() == 1) return false;
    runs = locateBlocks(cache, inputs, ranges);
  }
  // The lowest keys come last, and so run first.
  for (size_t i = ranges.size(); i-- > 0;) {
    Merge part = merge;
    part.range = ranges[i];
    part.inputs = overlapping(inputs, part.range);
    part.wanted = overlapping(merge.wanted, part.range);
    part.runs = std::move(runs[i]);
    step.spawn(makeTask(kMergeKind, part));
  }
  return true;
}

void rewrite(Merge merge, const Table& inputs, Step& step, Services& services, ObjectSink& sink) {
  SegmentCache::State& cache = services.cache.state();
  if (merge.piece == 0) merge.piece = urgentPiece(services.cache, inputs, merge.whole_work);
  const uint64_t located = storedBytes(merge.runs);
  if (merge.runs.empty() && spawnPieces(merge, inputs, step, services)) return;
  const uint64_t bytes = located > 0 ? located : std::min(storedBytes(inputs), 2 * merge.piece);
  // One piece arrives while the one before is merged. Where that takes long, there is room for two of any size.
  const Budget::Lease room =
      cache.pieces.take(requestsAreDear(cache.store) ? std::min<uint64_t>(bytes, kPieceBytesAtOnce / 2) : bytes);
  Budget::Lease turn = cache.arriving.take(bytes);
  Cursor rows = scanBlocks(services.cache, inputs, merge.range, std::move(merge.runs));
  turn.release();
  SegmentWriter writer(services.sealer, sink);
  std::optional<ExcerptWriter> excerpt;
  if (merge.hidden_stamp && !merge.wanted.empty())
    excerpt.emplace(services.cache, merge.excerpt, merge.wanted, merge.range, step);
  for (; rows.row() != nullptr; rows.next()) {
    const Row& row = *rows.row();
    if (excerpt) excerpt->pass(row);
    if (!row.deleted || !merge.hidden_stamp || row.stamp > *merge.hidden_stamp) writer.add(row);
  }
  passOn(merge, writer.finish(), step);
}

}  // namespace

void addMerge(std::vector<Task>& tasks, const Merge& how, Table inputs) {
  const bool opens = hasList(inputs);
  std::vector<Table> groups = opens ? groupLayers(inputs) : groupSegments(inputs, how.fan_in);
  inputs = {};
  for (size_t i = 0; i < groups.size(); ++i) {
    Merge merge = how;
    merge.action = opens ? Merge::kOpen : Merge::kRewrite;
    merge.layer = layerOf(how, i);
    if (groups.size() > 1) merge.hidden_stamp.reset();
    if (groups.size() > 1) merge.more_layers = newLayer();
    addStretches(tasks, std::move(merge), std::move(groups[i]));
  }
}

void runMerge(const Task& task, Step& step, Services& services, ObjectSink& sink) {
  auto merge = decode<Merge>(task.state);
  const Table inputs = std::exchange(merge.inputs, {});
  SegmentCache::State& cache = services.cache.state();
  switch (merge.action) {
    case Merge::kPassOn:
      return passOn(merge, inputs, step);
    case Merge::kRewrite:
      return rewrite(std::move(merge), inputs, step, services, sink);
    case Merge::kOpen:
      if (!spawnCuts(merge, inputs, step, cache)) openLists(merge, inputs, step, cache);
      return;
    case Merge::kList:
      if (!spawnCuts(merge, inputs, step, cache)) makeLists(merge, inputs, step, cache, sink);
      return;
    case Merge::kGiveUp:
      return step.count(kGivenUpCounter);
  }
  Decoder::malformed();
}

Table mergedSegments(const std::vector<Task>& tasks) {
  Table segments;
  for (const Task& task : tasks) {
    if (task.kind == kMergeKind) append(segments, decode<Merge>(task.state).inputs);
  }
  return segments;
}

}  // namespace sheaf
