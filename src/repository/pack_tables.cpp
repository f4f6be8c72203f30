#include "repository/pack_tables.h"

#include <algorithm>

#include "base/retry.h"
#include "repository/pack.h"

namespace sheaf {
namespace {

constexpr size_t kSegmentCacheBytes = 8 * kMiB;
constexpr size_t kRootCacheBytes = 4 * kMiB;
constexpr size_t kRootsAtOnce = 16;

void notingDamage(std::optional<Error>& damage, const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    damage = error;
  }
}

}  // namespace

PackTables::PackTables(Store& store, Sealer& sealer)
    : store_(store), sealer_(sealer), segments_(store, sealer, kSegmentCacheBytes), runs_(kRootCacheBytes) {}

void PackTables::useOpenRun(const std::string& run, const Table& rows) {
  open_run_ = run;
  open_rows_.emplace(segments_, rows);
}

std::shared_ptr<const PackTables::Roots> PackTables::load(std::vector<std::string> keys, const Roots& known) {
  auto roots = std::make_shared<Roots>(Roots{std::move(keys)});
  parallelFor(roots->listed.size(), kRootsAtOnce, [&](size_t i) {
    const std::string& key = roots->listed[i];
    if (known.readers.contains(key)) return void(roots->readers[key] = known.readers.at(key));
    notingDamage(roots->damage, [&] {
      const std::optional<PackLayer> root = loadLayer(store_, sealer_, key);
      if (!root) return;
      roots->bytes += 2 * encode(root->segments).size();
      roots->readers[key] = std::make_shared<TableReader>(segments_, root->segments);
    });
  });
  return roots;
}

std::shared_ptr<const PackTables::Roots> PackTables::layers() {
  if (layers_) return layers_;
  const Budget::Lease turn = listing_.take();
  if (!layers_) layers_ = load(listLayers(store_), {});
  return layers_;
}

bool PackTables::listLayersAgain() {
  const Budget::Lease turn = listing_.take();
  const std::shared_ptr<const Roots> before = layers_ ? layers_ : std::make_shared<const Roots>();
  layers_ = load(listLayers(store_), *before);
  return layers_->listed != before->listed;
}

std::vector<std::string> PackTables::layerKeys() { return layers()->listed; }

PackRows PackTables::inLayers(const PackId& pack) {
  if (runOfPack(pack) == open_run_) return {};
  const std::shared_ptr<const Roots> roots = layers();
  PackRows found{.damage = roots->damage};
  // A copy that is never pruned has one for each pull.
  const std::vector<std::pair<std::string, std::shared_ptr<TableReader>>> readers(roots->readers.begin(),
                                                                                  roots->readers.end());
  parallelFor(readers.size(), kRootsAtOnce, [&](size_t i) {
    notingDamage(found.damage, [&] {
      for (Cursor rows = readers[i].second->scan(prefixRange(placeRowKey(pack, {}))); rows.row() != nullptr;
           rows.next())
        found.rows.push_back({decode<PackPlace>(rows.row()->value), readers[i].first});
    });
  });
  std::ranges::sort(found.rows, isLaterCopy, &PackRow::place);
  return found;
}

PackRows PackTables::inRunsTable(const PackId& pack) {
  const std::string run = runOfPack(pack);
  PackRows found;
  const auto lookIn = [&](TableReader& table) {
    if (const std::optional<Bytes> row = table.get(packRowKey(pack)))
      found.rows.push_back({decode<PackPlace>(*row), stored::kPackTables.folder(run)});
  };
  if (run == open_run_) {
    lookIn(open_rows_.value());
    return found;
  }
  const auto roots = runs_.get(run, [&] { return load(listPackTable(store_, run), {}); });
  found.damage = roots->damage;
  for (const auto& root : roots->readers) {
    if (found.rows.empty()) notingDamage(found.damage, [&] { lookIn(*root.second); });
  }
  return found;
}

std::optional<PackPlace> PackTables::latest(const PackId& pack) {
  const PackRows shared = inLayers(pack);
  if (!shared.rows.empty()) return shared.rows.front().place;
  const PackRows own = inRunsTable(pack);
  if (!own.rows.empty()) return own.rows.front().place;
  if (own.damage || shared.damage) throw Error(own.damage ? *own.damage : *shared.damage);
  return std::nullopt;
}

std::optional<Farewell> PackTables::farewellOf(const std::string& object) {
  const std::shared_ptr<const Roots> roots = layers();
  for (const auto& root : roots->readers) {
    std::optional<Bytes> row;
    tolerate(Fault::kDamaged, [&] { row = root.second->get(farewellRowKey(object)); });
    if (row) return decode<Farewell>(*row);
  }
  return std::nullopt;
}

void PackTables::forgetRunsTable(const PackId& pack) { runs_.erase(runOfPack(pack)); }

}  // namespace sheaf
