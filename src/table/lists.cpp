#include "table/lists.h"

#include <algorithm>

#include "table/segment_cache.h"

namespace sheaf {
namespace {

// In lengths of a list.
constexpr size_t kMostLoose = 8;
// A layer gets lists of its own if it fills this part of one.
constexpr size_t kLeastFilling = 32;
constexpr size_t kListsAtOnce = 32;
constexpr size_t kVisitsInList = 4;

Segment summaryOf(const Table& segments) {
  Segment list{.first_key = segments.at(0).first_key,
               .min_stamp = UINT64_MAX,
               .listed = segments.size(),
               .depth = overlapDepth(segments)};
  for (const Segment& segment : segments) {
    list.first_key = std::min(list.first_key, segment.first_key);
    list.last_key = std::max(list.last_key, segment.last_key);
    list.rows += segment.rows;
    list.size += segment.size;
    list.plain_size += segment.plain_size;
    list.min_stamp = std::min(list.min_stamp, segment.min_stamp);
    list.max_stamp = std::max(list.max_stamp, segment.max_stamp);
    list.deletions += segment.deletions;
  }
  return list;
}

}  // namespace

Segment writeList(const Table& segments, uint64_t layer, Sealer& sealer, ObjectSink& sink) {
  Segment list = summaryOf(segments);
  list.layer = layer;
  list.object = sink.newKey(stored::kSegments);
  Bytes sealed = sealer.seal(blockContext(list.object + "/list", 0), encode(segments));
  list.index_size = sealed.size();
  sink.add(list.object, std::move(sealed));
  return list;
}

Table writeLists(const Table& segments, uint64_t layer, Sealer& sealer, ObjectSink& sink) {
  const size_t length = tableShape().list_length;
  const size_t count = (segments.size() + length - 1) / length;
  const auto start = [&](size_t list) {
    return segments.begin() + static_cast<ptrdiff_t>(segments.size() * list / count);
  };
  Table lists;
  for (size_t i = 0; i < count; ++i) lists.push_back(writeList({start(i), start(i + 1)}, layer, sealer, sink));
  return lists;
}

Table gatherLoose(Table& table, Sealer& sealer, ObjectSink& sink) {
  const size_t length = tableShape().list_length;
  if (table.size() - std::ranges::count_if(table, &Segment::isList) < kMostLoose * length) return {};
  Table loose;
  for (Segment& entry : std::exchange(table, {})) (entry.isList() ? table : loose).push_back(std::move(entry));
  std::ranges::sort(loose, {}, &Segment::first_key);
  std::map<uint64_t, Table> layers;
  for (const Segment& segment : loose) layers[segment.layer].push_back(segment);

  // Small layers share lists with those of their size, so that a merge can take them and leave the large ones.
  std::map<int, Table> mixed;
  for (const auto& [layer, segments] : layers) {
    if (layer != 0 && segments.size() * kLeastFilling >= length) {
      append(table, writeLists(segments, layer, sealer, sink));
      continue;
    }
    for (const Segment& segment : segments)
      mixed[tierOf(layer == 0 ? mergeWork(segment) : mergeWork(segments))].push_back(segment);
  }
  for (auto& [tier, segments] : mixed) {
    std::ranges::sort(segments, {}, &Segment::first_key);
    append(table, writeLists(segments, 0, sealer, sink));
  }
  return loose;
}

Table openList(Sealer& sealer, const Segment& list, ByteView sealed) {
  auto segments = decode<Table>(sealer.open(blockContext(list.object + "/list", 0), sealed));
  const auto isUnsound = [](const Segment& each) { return each.isList() || each.first_key > each.last_key; };
  if (segments.empty() || std::ranges::any_of(segments, isUnsound)) Decoder::malformed();
  Segment found = summaryOf(segments);
  found.object = list.object;
  found.index_size = list.index_size;
  found.layer = list.layer;
  found.newer_than = list.newer_than;
  if (found != list) fail(Fault::kDamaged, "it does not hold what its table says");
  return segments;
}

Table readList(Store& store, Sealer& sealer, const Segment& list) {
  return SegmentCache(store, sealer, 0).state().fetchList(list);
}

void forEachSegment(Store& store, Sealer& sealer, const Table& table, const std::function<void(Segment)>& visit) {
  parallelFor(table.size(), kListsAtOnce, [&](size_t i) {
    const Segment& entry = table[i];
    if (!entry.isList()) return visit(entry);
    for (Segment& segment : readList(store, sealer, entry)) {
      if (entry.layer != 0) segment.layer = entry.layer;
      if (entry.shows(segment)) visit(std::move(segment));
    }
    yieldIfBusy();
  });
}

void forEachObject(Store& store, Sealer& sealer, const Table& table, const std::function<void(const Segment&)>& visit) {
  const auto visitStored = [&](const Segment& segment) {
    if (!segment.object.empty()) visit(segment);
    yieldIfBusy();
  };
  parallelFor(table.size(), kListsAtOnce, [&](size_t i) {
    visitStored(table[i]);
    if (!table[i].isList()) return;
    const Table segments = readList(store, sealer, table[i]);
    parallelFor(segments.size(), kVisitsInList, [&](size_t j) { visitStored(segments[j]); });
  });
}

Table allEntries(const std::map<uint8_t, Table>& tables) {
  Table entries;
  for (const auto& [id, table] : tables) append(entries, table);
  return entries;
}

bool wasWrittenBy(const Segment& segment, const std::string& run) {
  return segment.object.starts_with(stored::kSegments.folder(run));
}

Table writtenBy(const Table& table, const std::string& run) {
  Table own;
  std::ranges::copy_if(table, std::back_inserter(own), [&](const Segment& entry) { return wasWrittenBy(entry, run); });
  return own;
}

}  // namespace sheaf
