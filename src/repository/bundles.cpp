#include "repository/bundles.h"

#include "base/retry.h"
#include "repository/pack.h"
#include "repository/sealed_object.h"
#include "table/buffered_sink.h"
#include "table/writer.h"

namespace sheaf {
namespace {

constexpr std::string_view kBundleSuffix = ".bundle";
constexpr size_t kSegmentCacheBytes = 8 * kMiB;
constexpr size_t kRootCacheBytes = 4 * kMiB;
constexpr size_t kRowsBetweenPuts = 1 << 16;

std::string rootsFolder(const std::string& run) { return stored::kPackTables.folder(run) + "roots/"; }

class PackTableSink final : public BufferedSink {
 public:
  using BufferedSink::BufferedSink;
  std::string newKey(const ObjectKind& /*kind*/) override { return BufferedSink::newKey(stored::kPackTables); }
};

}  // namespace

std::string newBundleKey(const std::string& run) {
  return fmt::format("{}{}{}", stored::kPacks.folder(run), randomName(), kBundleSuffix);
}

bool isBundleKey(std::string_view key) {
  return key.size() == kBundleKeyBytes && stored::kPacks.has(key) && key.ends_with(kBundleSuffix);
}

std::pair<Bytes, Bytes> packPlaceRow(Sealer& sealer, const std::string& bundle, uint64_t bundle_size,
                                     const BundledPack& pack) {
  const PackId id = parsePackKey(pack.key).value();
  PackPlace place{bundle, bundle_size, pack.offset};
  for (const PackHeader header(sealer, id, pack.header); const BlockSlot& slot : header.slots) {
    if (slot.stored_size == 0) break;
    place.stored_sizes.push_back(slot.stored_size);
    place.content_sizes.push_back(slot.content_size);
  }
  return {packRowKey(id), encode(place)};
}

void storePackTable(Store& store, Sealer& sealer, const std::string& run, const Table& rows) {
  if (rows.empty()) return;
  SegmentCache cache(store, sealer);
  TableReader reader(cache, rows);
  PackTableSink sink(run);
  SegmentWriter writer(sealer, sink);
  size_t written = 0;
  for (Cursor cursor = reader.scan({}); cursor.row() != nullptr; cursor.next()) {
    writer.add({cursor.row()->key, cursor.row()->value});
    if (++written % kRowsBetweenPuts == 0) sink.storeIn(store);
  }
  const TableRoot root{writer.finish()};
  sink.storeIn(store);
  for (const Segment& segment : root.segments) {
    if (!segment.object.empty()) completePair(store, segment.object);
  }
  putSealed(store, sealer, rootsFolder(run) + randomName(), root);
}

bool hasWholePackTable(Store& store, Sealer& sealer, const std::string& run) {
  const auto isThere = [&](const Segment& segment) {
    return segment.object.empty() || isWhole(store, segment.object, segment.size) ||
           isWhole(store, twinKey(segment.object), segment.size);
  };
  const auto isSound = [&](const std::string& key) {
    std::optional<TableRoot> root;
    tolerate(Fault::kDamaged,
             [&] { tolerate(Fault::kNotFound, [&] { root = getSealed<TableRoot>(store, sealer, key); }); });
    return root && std::ranges::all_of(root->segments, isThere);
  };
  const auto roots = listKeys(store, rootsFolder(run));
  return !roots.empty() && std::ranges::all_of(roots, isSound);
}

PackTables::PackTables(Store& store, Sealer& sealer)
    : store_(store), sealer_(sealer), segments_(store, sealer, kSegmentCacheBytes), runs_(kRootCacheBytes) {}

void PackTables::useOpenRun(const std::string& run, const Table& rows) {
  open_run_ = run;
  open_rows_.emplace(segments_, rows);
}

std::shared_ptr<const PackTables::RunTables> PackTables::load(const std::string& run) {
  auto tables = std::make_shared<RunTables>();
  for (const std::string& key : listKeys(store_, rootsFolder(run))) {
    try {
      const auto root = getSealed<TableRoot>(store_, sealer_, key);
      tables->bytes += 2 * encode(root).size();
      tables->readers.push_back(std::make_unique<TableReader>(segments_, root.segments));
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
      if (error.fault() == Fault::kDamaged) tables->damage = error;
    }
  }
  return tables;
}

std::optional<PackPlace> PackTables::find(const PackId& pack) {
  const std::string run = runOfPack(pack);
  std::optional<Bytes> row;
  if (run == open_run_) {
    row = open_rows_.value().get(packRowKey(pack));
    return row ? std::optional(decode<PackPlace>(*row)) : std::nullopt;
  }
  const auto tables = runs_.get(run, [&] { return load(run); });
  std::optional<Error> damage = tables->damage;
  for (const auto& reader : tables->readers) {
    try {
      row = reader->get(packRowKey(pack));
      if (row) return decode<PackPlace>(*row);
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged) throw;
      damage = error;
    }
  }
  if (damage) throw Error(*damage);
  return std::nullopt;
}

void PackTables::forget(const PackId& pack) { runs_.erase(runOfPack(pack)); }

}  // namespace sheaf
