#include "upkeep/prune/layers.h"

#include <algorithm>

#include "base/retry.h"
#include "repository/pack_layers.h"
#include "repository/twins.h"
#include "upkeep/scratch.h"

namespace sheaf::prune {
namespace {

// A source that has had no night for longer looks for its packs through its catalog.
constexpr int64_t kFarewellSeconds = int64_t{31} * 24 * 3600;
// A layer is merged unless it has more rows than this, and than twice those of all smaller ones.
constexpr uint64_t kFewRows = 256;

std::vector<PackLayer> layersToMerge(std::vector<PackLayer> layers, uint64_t stale_rows) {
  const auto rowsOf = [](const PackLayer& layer) { return rowCount(layer.segments); };
  std::ranges::sort(layers, {}, rowsOf);
  uint64_t rows = 0;
  size_t merged = 0;
  for (size_t i = 0; i < layers.size(); rows += rowsOf(layers[i++])) {
    if (i > 0 && rowsOf(layers[i]) <= std::max(kFewRows, 2 * rows)) merged = i + 1;
  }
  if (stale_rows * 4 <= rows) layers.resize(merged);
  return layers;
}

// The roots go first, so that none is left without its segments.
void removeLayers(Repository& repository, const std::vector<PackLayer>& layers) {
  std::vector<std::string> roots;
  std::vector<std::string> segments;
  for (const PackLayer& layer : layers) {
    for (std::string& key : objectsOf(layer)) (key == layer.key ? roots : segments).push_back(std::move(key));
  }
  removeWithTwins(repository.store(), roots);
  removeWithTwins(repository.store(), segments);
}

void merge(Repository& repository, const std::vector<PackLayer>& layers, const Roots& roots, TableReader& stale) {
  Store& store = repository.store();
  const int64_t now = wallClock().seconds;
  const bool has_nights = !roots.snapshots.empty();
  Table segments;
  std::map<Bytes, Bytes> farewells;
  for (const PackLayer& layer : layers) {
    segments.insert(segments.end(), layer.segments.begin(), layer.segments.end());
    for (const std::string& key : has_nights ? objectsOf(layer) : std::vector<std::string>())
      farewells[farewellRowKey(key)] = encode(Farewell{now});
  }
  SegmentCache cache(store, repository.sealer(), kCatalogCacheBytes);
  TableReader rows(cache, segments);
  Cursor next_stale = stale.scan({});
  const KeyRange farewell_rows = farewellRows();
  const auto keep = [&](const Row& row) {
    if (farewell_rows.contains(row.key))
      return has_nights && decode<Farewell>(row.value).seconds > now - kFarewellSeconds;
    next_stale.seek(row.key);
    return next_stale.row() == nullptr || next_stale.row()->key != row.key;
  };
  const std::optional<PackLayer> merged = storeLayer(store, repository.sealer(), rows, keep, std::move(farewells));
  requireRoots(repository, roots);
  if (!merged || isWhole(store, merged->key, 1)) removeLayers(repository, layers);
}

}  // namespace

std::optional<std::string> tidyLayers(Repository& repository, const Stage& stage, const State& state,
                                      SegmentCache& scratch) {
  TableReader unread(scratch, tableOf(stage.tables, kUnread));
  std::vector<std::string> keys = state.layers;
  keys.insert(keys.end(), state.own_layers.begin(), state.own_layers.end());
  std::vector<PackLayer> sound;
  std::vector<PackLayer> damaged;
  std::optional<std::string> damage;
  for (const std::string& key : keys) {
    std::optional<PackLayer> layer;
    damageIn([&] { layer = loadLayer(repository.store(), repository.sealer(), key); });
    const std::optional<Bytes> met = unread.get(key);
    if (layer && !met) sound.push_back(*layer);
    if (!met || met->empty()) continue;
    // One that has lost its root as well is what a removal has left. If any pack lacks its rows, check tells.
    if (isWhole(repository.store(), key, 0)) damage = met;
    damaged.push_back(layer.value_or(PackLayer{key}));
  }
  // Otherwise rows that cannot be read today, or whose root is away, may be the only ones of some pack.
  const bool needs_no_more = counter(stage.counters, kPacksUnlisted) == 0 && !state.roots.may_be_copying;
  if (!damaged.empty() && needs_no_more) {
    requireRoots(repository, state.roots);
    damage = damageIn([&] { removeLayers(repository, damaged); });
  }
  const Table stale_rows = tableOf(stage.tables, kStale);
  TableReader stale(scratch, stale_rows);
  const auto merged =
      layersToMerge(std::move(sound), state.roots.snapshots.empty() ? UINT32_MAX : rowCount(stale_rows));
  // Another prune may be merging them too. Whatever stops it, the layers stay as they are.
  damageIn([&] {
    tolerate(Fault::kNoSpace, [&] {
      if (!merged.empty()) merge(repository, merged, state.roots, stale);
      if (needs_no_more) sweepLayerRows(repository.store());
    });
  });
  return damage;
}

}  // namespace sheaf::prune
