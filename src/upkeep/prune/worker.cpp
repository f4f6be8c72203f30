#include "base/retry.h"
#include "engine/partition.h"
#include "repository/bundles.h"
#include "repository/twins.h"
#include "table/lists.h"
#include "upkeep/prune/compact.h"
#include "upkeep/prune/rewriter.h"
#include "upkeep/scratch.h"
#include "upkeep/store_listing.h"

namespace sheaf::prune {
namespace {

constexpr uint64_t kObjectsInTask = 1000;
constexpr size_t kFanOut = 64;
// For the folder of its copy, and the rest of its last block.
constexpr uint64_t kRoomBesidePack = 16 * kKiB;
// A value of kUsedRuns, which beats the empty one: it is unknown which bundle holds one of the run's packs.
constexpr ByteView kUnplaced = "?";

// A twin's row in kDead follows that of its object, and the two go together.
constexpr char kTwinMark = ' ';
Bytes twinRow(std::string_view key) { return Bytes(key) + kTwinMark; }

// What a bundle holds of a pack that is in use.
struct BundledUse {
  PackId pack;
  PackPlace place;
  uint64_t used_bytes = 0;
  bool moved = false;  // it has a copy of its own too
};

class PruneWorker final : public Worker {
 public:
  PruneWorker(Repository& repository, const PruneParameters& parameters, const Stage& stage, Services& services,
              ObjectSink& sink)
      : repository_(repository),
        store_(repository.store()),
        parameters_(parameters),
        roots_(decode<State>(stage.state).roots),
        services_(services),
        sink_(sink),
        catalog_cache_(store_, repository.sealer(), kCatalogCacheBytes),
        pack_tables_(store_, repository.sealer()),
        packs_(services.cache, tableOf(stage.tables, kPacks)),
        bundles_(services.cache, tableOf(stage.tables, kBundles)),
        used_runs_(services.cache, tableOf(stage.tables, kUsedRuns)),
        dead_(services.cache, tableOf(stage.tables, kDead)),
        rewrites_(services.cache, tableOf(stage.tables, kRewrites)) {
    store_.readFromDisk(decode<State>(stage.state).phase == Phase::kCompact);
  }

  size_t width() const override { return kUpkeepWidth; }

  void run(const Task& task, Step& step) override {
    switch (task.kind) {
      case kListFolder:
        return listFolder(task, step);
      case kMarkManifest:
        return noteDamage(step, [&] { markManifest(decode<SnapshotInfo>(task.state), step); });
      case kMarkList:
        return noteDamage(step, [&] { markList(decode<Segment>(task.state), step); });
      case kMarkUses:
        return noteDamage(step, [&] { markUses(catalog_cache_, task, step, kPacks); });
      case kPlanPacks:
        return visitPacks(packs_, task, step, [&](const PackUse& use) { planPack(use, step); });
      case kPlanBundles:
        return planBundles(task, step);
      case kRemoveDead:
        return removeDead(task, step);
      case kSpawnRewrites:
        return visitRows(rewrites_, task, step, [&](const Row& row) { step.spawn(decode<Task>(row.value)); });
      case kRewrite:
        return rewriter_.rewrite(decode<Rewrite>(task.state), step);
      case kSplit:
        return rewriter_.split(decode<Split>(task.state), step);
      default:
        Decoder::malformed();
    }
  }

 private:
  static void noteDamage(Step& step, const std::function<void()>& call) {
    if (const auto damage = damageIn(call)) step.put(kProblems, *damage, {});
  }

  // Runs a task whose state is a KeyRange: spawns its pieces, or visits its rows.
  static void visitRows(TableReader& table, const Task& task, Step& step, const std::function<void(const Row&)>& visit,
                        size_t group_bytes = 0) {
    const auto range = decode<KeyRange>(task.state);
    if (spawnPartitions(table, range, {task.kind, kObjectsInTask, group_bytes, task.weight, kFanOut}, step)) return;
    for (Cursor cursor = table.scan(range); cursor.row() != nullptr; cursor.next()) visit(*cursor.row());
  }

  bool isPinned(std::string_view key) {
    const std::string run = runOfKey(key);
    if (roots_.pinned_runs.contains(run)) return true;
    if (stored::kHistories.has(key)) return roots_.snapshots.contains(run);
    return stored::kPackTables.has(key) && used_runs_.get(run);
  }

  bool isMuch(uint64_t unused, uint64_t size) const { return unused * 100 > size * parameters_.most_unused_percent; }

  void listFolder(const Task& task, Step& step) {
    std::string run;
    const auto rowOf = [&](const std::string& key) -> std::optional<std::pair<TableId, Bytes>> {
      const std::optional<PackId> pack = parsePackKey(key);
      const bool among_packs = kindOfKey(key).holds_contents;
      if (runOfKey(key).empty() || (among_packs && !pack && !isBundleKey(key))) return std::nullopt;
      if (runOfKey(key) != run) {
        run = runOfKey(key);
        step.put(kRuns, run, {});
      }
      if (pack) return {{kPacks, copyKey(*pack, key)}};
      if (among_packs) return {{kBundles, key}};
      return {{kDead, key == firstKey(key) ? key : twinRow(firstKey(key))}};
    };
    listIntoTables(store_, task, rowOf, services_.sealer, sink_, step);
  }

  void markManifest(const SnapshotInfo& info, Step& step) {
    Snapshot snapshot;
    if (!tolerate(Fault::kNotFound, [&] { snapshot = repository_.load(info); })) {
      fail(Fault::kDamaged, "another prune has removed snapshot {} meanwhile", info.id);
    }
    keep(info.manifest, step);
    for (const Segment& entry : allEntries(snapshot.tables)) {
      keep(entry.object, step);
      if (entry.isList()) step.spawn(makeTask(kMarkList, entry));
    }
  }

  void markList(const Segment& list, Step& step) {
    for (const Segment& segment : readList(store_, repository_.sealer(), list)) keep(segment.object, step);
  }

  static void keep(const std::string& key, Step& step) {
    step.erase(kDead, key);
    step.erase(kDead, twinRow(key));
  }

  void planPack(const PackUse& use, Step& step) {
    if (isPinned(packKey(use.pack))) return;
    if (use.extents.empty()) {
      for (const Store::Entry& copy : use.copies) step.put(kDead, copy.key, encode(copy.size));
      return;
    }
    bool placed = false;
    noteDamage(step, [&] {
      const std::optional<PackPlace> place = pack_tables_.find(use.pack);
      if (!place) return;
      const PackHeader header(*place);
      const BundledUse bundled{use.pack, *place, header.copySize() - unusedBytes(header, use), !use.copies.empty()};
      step.put(kBundles, place->bundle + packRowKey(use.pack), encode(bundled));
      placed = true;
    });
    step.put(kUsedRuns, runOfPack(use.pack), placed ? ByteView() : kUnplaced);
    // With no copy and no place, the listing has missed it, or it is lost: check tells which.
    if (!use.copies.empty()) planRewrite(use, step);
  }

  void planRewrite(const PackUse& use, Step& step) {
    const Store::Entry& latest = use.copies.back();
    uint64_t unused = 0;
    const auto measure = [&] {
      const PackHeader header(repository_.sealer(), use.pack, store_.getRange(latest.key, 0, kPackHeaderBytes));
      if (header.copySize() > latest.size) fail(Fault::kDamaged, "it is cut short");
      unused = unusedBytes(header, use);
    };
    const bool alone = use.copies.size() == 1;
    std::optional<std::string> damage;
    // An archived pack stays as it is.
    if (!tolerate(Fault::kArchived, [&] { damage = damageIn([&] { tolerate(Fault::kNotFound, measure); }); })) return;
    if (damage && alone) return step.put(kProblems, fmt::format("{}: {}", latest.key, *damage), {});
    const bool thin = isMuch(unused, latest.size);
    if (!thin) step.count(kBytesUnused, unused);
    if (!parameters_.dry_run) {
      if (thin || !alone)
        step.put(kRewrites, rewriteKey(0, latest.key),
                 encode(makeTask(kRewrite, Rewrite{use.pack, thin}, kPackWeight)));
      return;
    }
    step.count(kPacksRewritten, thin ? 1 : 0);
    step.count(kBytesFreed, thin ? unused : 0);
    for (const Store::Entry& copy : std::span(use.copies).first(use.copies.size() - 1)) countRemoved(copy.size, step);
  }

  // The row of a listed bundle comes before those of its packs.
  void planBundles(const Task& task, Step& step) {
    std::vector<std::pair<Store::Entry, std::vector<BundledUse>>> bundles;
    const auto collect = [&](const Row& row) {
      if (row.key.size() == kBundleKeyBytes) {
        bundles.push_back({{std::string(row.key), decode<uint64_t>(row.value)}, {}});
      } else if (!bundles.empty() && row.key.starts_with(bundles.back().first.key)) {
        bundles.back().second.push_back(decode<BundledUse>(row.value));
      }
    };
    visitRows(bundles_, task, step, collect, kBundleKeyBytes);
    for (const auto& [bundle, uses] : bundles) planBundle(bundle, uses, step);
  }

  void planBundle(const Store::Entry& bundle, const std::vector<BundledUse>& uses, Step& step) {
    if (isPinned(bundle.key) || used_runs_.get(runOfKey(bundle.key)) == kUnplaced) return;
    if (uses.empty()) return step.put(kDead, bundle.key, encode(bundle.size));
    Split split;
    uint64_t unused = bundle.size;
    uint64_t room = 0;
    for (const BundledUse& use : uses) {
      split.left.emplace_back(use.pack, use.place);
      unused -= std::min(unused, use.used_bytes);
      if (!use.moved) room += use.used_bytes + kRoomBesidePack;
    }
    if (!isMuch(unused, bundle.size) && std::ranges::none_of(uses, &BundledUse::moved)) {
      step.count(kBytesUnused, unused);
    } else if (parameters_.dry_run) {
      step.count(kPacksRewritten, uses.size());
      step.count(kBytesFreed, unused);
    } else {
      step.put(kRewrites, rewriteKey(room, bundle.key), encode(makeTask(kSplit, split, kPackWeight)));
    }
  }

  void removeDead(const Task& task, Step& step) {
    std::vector<std::string> keys;
    visitRows(dead_, task, step, [&](const Row& row) {
      if (isPinned(row.key)) return;
      const ByteView key = row.key.substr(0, row.key.find(kTwinMark));
      if (keys.empty() || keys.back() != key) keys.emplace_back(key);
      countRemoved(decode<uint64_t>(row.value), step);
    });
    if (!parameters_.dry_run && !keys.empty()) rewriter_.remove(keys, step);
  }

  Repository& repository_;
  Store& store_;
  PruneParameters parameters_;
  Roots roots_;
  Services& services_;
  ObjectSink& sink_;
  SegmentCache catalog_cache_;
  PackTables pack_tables_;
  TableReader packs_;
  TableReader bundles_;
  TableReader used_runs_;
  TableReader dead_;
  TableReader rewrites_;
  Rewriter rewriter_{repository_, roots_, packs_};
};

}  // namespace

std::unique_ptr<Worker> makeWorker(Repository& repository, const PruneParameters& parameters, const Stage& stage,
                                   Services& services, ObjectSink& sink) {
  return std::make_unique<PruneWorker>(repository, parameters, stage, services, sink);
}

}  // namespace sheaf::prune
