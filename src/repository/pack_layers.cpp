#include "repository/pack_layers.h"

#include <algorithm>
#include <map>

#include "base/retry.h"
#include "base/time.h"
#include "repository/sealed_object.h"
#include "table/buffered_sink.h"
#include "table/writer.h"

namespace sheaf {
namespace {

constexpr ByteView kPlaceMark = "p";
constexpr ByteView kFarewellMark = "f";
constexpr size_t kRowsBetweenPuts = 1 << 16;
constexpr size_t kSegmentsAtOnce = 4;
constexpr int64_t kSecondsToFinish = int64_t{24} * 3600;

// A layer's id begins with it.
std::string timeMark(int64_t seconds) { return fmt::format("{:012}-", std::max<int64_t>(seconds, 0)); }

bool exists(Store& store, const std::string& key) {
  return tolerate(Fault::kNotFound, [&] { store.size(key); });
}

class LayerSink final : public BufferedSink {
 public:
  using BufferedSink::BufferedSink;
  std::string newKey(const ObjectKind& /*kind*/) override { return BufferedSink::newKey(stored::kPackRows); }
};

}  // namespace

Bytes placeRowKey(const PackId& pack, std::string_view object) {
  return Bytes(kPlaceMark).append(packRowKey(pack)).append(object);
}

Bytes farewellRowKey(std::string_view object) { return Bytes(kFarewellMark).append(object); }

KeyRange placeRows() { return prefixRange(kPlaceMark); }
KeyRange farewellRows() { return prefixRange(kFarewellMark); }

PackId packOfPlaceRow(ByteView key) { return packOfKey(key.substr(kPlaceMark.size())); }

std::optional<PackLayer> storeLayer(Store& store, Sealer& sealer, TableReader& rows,
                                    const std::function<bool(const Row&)>& keep, std::map<Bytes, Bytes> more) {
  const std::string id = timeMark(wallClock().seconds) + randomName();
  LayerSink sink(id);
  SegmentWriter writer(sealer, sink);
  size_t written = 0;
  const auto add = [&](ByteView key, ByteView value) {
    writer.add({key, value});
    if (++written % kRowsBetweenPuts == 0) sink.storeIn(store);
  };
  for (Cursor cursor = rows.scan({}); cursor.row() != nullptr; cursor.next(), yieldIfBusy()) {
    const Row& row = *cursor.row();
    for (; !more.empty() && more.begin()->first <= row.key; more.erase(more.begin())) {
      if (more.begin()->first != row.key) add(more.begin()->first, more.begin()->second);
    }
    if (!keep || keep(row)) add(row.key, row.value);
  }
  for (const auto& [key, value] : more) add(key, value);
  if (written == 0) return std::nullopt;
  PackLayer layer{stored::kPackLayers.key(id), writer.finish()};
  sink.storeIn(store);
  parallelFor(layer.segments.size(), kSegmentsAtOnce, [&](size_t i) {
    if (layer.segments[i].object.empty()) return;
    verifySegment(store, sealer, layer.segments[i], Copy::kFirst);
    if (!tolerate(Fault::kNotFound, [&] { completePair(store, layer.segments[i].object); }))
      fail(Fault::kUnavailable, "{} has gone before its layer was finished", layer.segments[i].object);
  });
  putSealed(store, sealer, layer.key, TableRoot{layer.segments});
  // Another prune may have merged it already, and before it had its twin.
  if (!exists(store, layer.key)) store.remove({twinKey(layer.key)});
  loadLayer(store, sealer, layer.key);
  // A sweep writes the fence and then looks for the root, so one of the two sees the other.
  if (objectsOf(layer).size() == 1 || !exists(store, stored::kAbandonedRuns.key(id))) return layer;
  removeWithTwins(store, {layer.key});
  fail(Fault::kUnavailable, "{} took so long that a prune has given it up", layer.key);
}

bool isLayerKey(const std::string& key) {
  return key.size() == stored::kPackLayers.key(timeMark(0)).size() + 2 * sizeof(uint64_t);
}

std::vector<std::string> listLayers(Store& store) {
  std::vector<std::string> keys = listKeys(store, stored::kPackLayers.folder());
  std::erase_if(keys, std::not_fn(isLayerKey));
  return keys;
}

void completeLayers(Store& store, const std::vector<std::string>& roots) {
  parallelFor(roots.size(), kSegmentsAtOnce, [&](size_t i) {
    const auto complete = [&, twin = twinKey(roots[i])] {
      if (exists(store, twin)) return;
      store.put(twin, store.get(roots[i]));
      if (!exists(store, roots[i])) store.remove({twin});
    };
    // Check tells of those.
    tolerate(Fault::kUnreadable, [&] { tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, complete); }); });
  });
}

std::optional<PackLayer> loadLayer(Store& store, Sealer& sealer, const std::string& key) {
  std::optional<PackLayer> layer;
  tolerate(Fault::kNotFound, [&] { layer = {key, getSealed<TableRoot>(store, sealer, key).segments}; });
  return layer;
}

std::vector<std::string> objectsOf(const PackLayer& layer) {
  std::vector<std::string> keys{layer.key};
  for (const Segment& segment : layer.segments) {
    if (!segment.object.empty()) keys.push_back(segment.object);
  }
  return keys;
}

void sweepLayerRows(Store& store) {
  const std::string too_young = timeMark(wallClock().seconds - kSecondsToFinish);
  const size_t start = stored::kPackRows.prefix.size();
  std::map<std::string, std::vector<std::string>> by_layer;
  for (std::string& key : listKeys(store, stored::kPackRows.folder())) {
    const size_t slash = key.find('/', start);
    const std::string id = key.substr(start, slash - start);
    if (slash != std::string::npos && id < too_young) by_layer[id].push_back(std::move(key));
  }
  for (const auto& [id, keys] : by_layer) {
    const std::string root = stored::kPackLayers.key(id);
    const auto hasRoot = [&] { return exists(store, root) || exists(store, twinKey(root)); };
    if (hasRoot()) continue;
    store.put(stored::kAbandonedRuns.key(id), {});
    if (!hasRoot()) removeWithTwins(store, keys);
  }
}

}  // namespace sheaf
