#include "base/retry.h"
#include "engine/partition.h"
#include "repository/joined_bundle.h"
#include "repository/pack_layers.h"
#include "repository/twins.h"
#include "table/lists.h"
#include "upkeep/prune/planner.h"
#include "upkeep/prune/rewriter.h"
#include "upkeep/scratch.h"
#include "upkeep/store_listing.h"

namespace sheaf::prune {
namespace {

constexpr uint64_t kObjectsInTask = 1000;
constexpr size_t kFanOut = 64;
constexpr size_t kRequestsAtOnce = 16;

// A twin's row in kDead follows that of its object, and the two go together.
constexpr char kTwinMark = ' ';
Bytes twinRow(std::string_view key) { return Bytes(key) + kTwinMark; }
ByteView objectOf(ByteView row) { return row.substr(0, row.find(kTwinMark)); }

class PruneWorker final : public Worker {
 public:
  PruneWorker(Repository& repository, const PruneParameters& parameters, const Stage& stage, Services& services,
              ObjectSink& sink)
      : repository_(repository),
        store_(repository.store()),
        parameters_(parameters),
        state_(decode<State>(stage.state)),
        services_(services),
        sink_(sink),
        catalog_cache_(store_, repository.sealer(), kCatalogCacheBytes),
        planner_(repository, state_, stage, services.cache),
        packs_(services.cache, tableOf(stage.tables, kPacks)),
        bundles_(services.cache, tableOf(stage.tables, kBundles)),
        used_runs_(services.cache, tableOf(stage.tables, kUsedRuns)),
        dead_(services.cache, tableOf(stage.tables, kDead)),
        retired_(services.cache, tableOf(stage.tables, kRetired)),
        removed_(services.cache, tableOf(stage.tables, kRemoved)) {
    store_.readFromDisk(state_.phase >= Phase::kRewriting);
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
        return noteDamage(step, [&] { markUses(catalog_cache_, task, step, kPacks, {}, {}, state_.shelves); });
      case kFindRunTables:
        return findRunTables(task, step);
      case kReadPlaces:
        return planner_.readPlaces(decode<TablePart>(task.state), step);
      case kReadIndexes:
        return planner_.readIndexes(task, step);
      case kPlanPacks:
        return visitPacks(packs_, task, step, [&](const PackUse& use) { planner_.planPack(use, step); });
      case kPlanBundles:
        return planner_.planBundles(task, step);
      case kRemoveDead:
      case kRemoveRunTables:
        return removeDead(task, step);
      case kRewrite:
        return Rewriter(repository_, packs_, bundles_, wariness_, step)
            .rewrite(decode<std::vector<Candidate>>(task.state));
      case kRetire:
        return retire(task, step);
      case kConfirmRemoved:
        return confirmRemoved(task, step);
      default:
        Decoder::malformed();
    }
  }

 private:
  static void noteDamage(Step& step, const std::function<void()>& call) {
    if (const auto damage = damageIn(call)) step.put(kProblems, *damage, {});
  }

  bool isPinned(std::string_view key) {
    const std::string run = runOfKey(key);
    if (roots_.pinned_runs.contains(run)) return true;
    // An erasure that the ledger does not show may have stored a later edition.
    if (stored::kHistories.has(key) || (stored::kManifests.has(key) && roots_.may_be_copying))
      return roots_.snapshots.contains(run);
    return stored::kPackTables.has(key) && used_runs_.get(run) == kUnplaced;
  }

  void listFolder(const Task& task, Step& step) {
    std::string run;
    const auto rowOf = [&](const std::string& key) -> std::optional<std::pair<TableId, Bytes>> {
      const std::optional<PackId> pack = parsePackKey(key);
      const bool among_packs = kindOfKey(key).holds_contents;
      if (runOfKey(key).empty() || (among_packs && !pack && !isBundleKey(key))) return std::nullopt;
      if (among_packs && key.size() >= kBundleGroupBytes) return std::nullopt;
      if (runOfKey(key) != run && !isJoinedBundle(key)) {
        run = runOfKey(key);
        step.put(kRuns, run, {});
      }
      if (pack) return {{kPacks, listedCopyKey(*pack, key)}};
      if (among_packs) return {{kBundles, bundleKey(key, BundleRow::kListed)}};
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

  void findRunTables(const Task& task, Step& step) {
    std::set<std::string> roots;
    visitRows(dead_, task, step, [&](const Row& row) {
      if (isPackTableRoot(row.key) && !isPinned(row.key)) roots.emplace(objectOf(row.key));
    });
    for (const std::string& root : roots) step.spawn(makeTask(kReadPlaces, TablePart{root}, kPackWeight / 2));
  }

  // Rule 5 of prune.h, but for the successors: a store that was put back to the middle of this prune has the witnesses.
  // Or another prune has merged the layer, and the next one removes these.
  bool mayRemove() {
    requireRoots(repository_, roots_);
    return state_.own_layers.empty() || isWhole(store_, state_.own_layers.back(), 1);
  }

  bool remove(const std::vector<std::string>& keys, Step& step) {
    const std::optional<std::string> damage = damageIn([&] { removeWithTwins(store_, keys); });
    if (damage) step.put(kProblems, *damage, {});
    if (!state_.unpruned.empty() && store_.listsInOrder()) {
      for (const std::string& key : keys) {
        step.put(kRemoved, key, {});
        if (hasTwin(key)) step.put(kRemoved, twinKey(key), {});
      }
    }
    return !damage;
  }

  // MinIO confirms removals that it has not done, while a member is down or has just started.
  void confirmRemoved(const Task& task, Step& step) {
    std::set<std::string> keys;
    visitRows(removed_, task, step, [&](const Row& row) { keys.emplace(row.key); });
    for (; !keys.empty(); step.noteProgress()) {
      const std::string first = *keys.begin();
      const std::string folder = first.substr(0, first.rfind('/') + 1);
      const auto count = [&](const Store::Entry& entry) { step.count(kBundlesToClear, keys.count(entry.key)); };
      const auto reached = store_.listSome(folder, first.substr(0, first.size() - 1), kObjectsInTask, count);
      keys.erase(keys.begin(), keys.upper_bound(std::max(first, reached.value_or(prefixRange(folder).to))));
    }
  }

  // The table of a run that is in use waits until a layer has its rows.
  void removeDead(const Task& task, Step& step) {
    std::vector<std::string> keys;
    visitRows(dead_, task, step, [&](const Row& row) {
      if (isPinned(row.key)) return;
      const std::string key(objectOf(row.key));
      const bool is_table = stored::kPackTables.has(key);
      if (task.kind == kRemoveDead && (is_table || kindOfKey(key).holds_contents) && !roots_.snapshots.empty())
        noteFarewell(key, {}, step);
      // A night may know the table by its folder alone.
      if (task.kind == kRemoveDead && isPackTableRoot(key) && !roots_.snapshots.empty())
        noteFarewell(stored::kPackTables.folder(runOfKey(key)), {}, step);
      if ((is_table && used_runs_.get(runOfKey(key))) != (task.kind == kRemoveRunTables)) return;
      if (keys.empty() || keys.back() != key) keys.push_back(key);
      // Layers take the place of those.
      if (!is_table) countRemoved(decode<uint64_t>(row.value), step);
    });
    if (!parameters_.dry_run && !keys.empty() && mayRemove()) remove(keys, step);
  }

  // All are judged before any goes, since one may be the successor of another.
  void retire(const Task& task, Step& step) {
    std::map<std::string, Retirement> retired;
    visitRows(retired_, task, step, [&](const Row& row) { retired[Bytes(row.key)] = decode<Retirement>(row.value); });
    if (retired.empty() || !mayRemove()) return;
    std::set<std::pair<std::string, uint64_t>> named;
    for (const auto& [key, retirement] : retired)
      named.insert(retirement.successors.begin(), retirement.successors.end());
    const std::vector successors(named.begin(), named.end());
    std::set<std::string> gone;
    parallelFor(successors.size(), kRequestsAtOnce, [&](size_t i) {
      if (!isWhole(store_, successors[i].first, successors[i].second)) gone.insert(successors[i].first);
    });
    std::erase_if(retired, [&](const auto& each) {
      return std::ranges::any_of(each.second.successors, [&](const auto& next) { return gone.contains(next.first); });
    });
    std::vector<std::string> keys;
    keys.reserve(retired.size());
    for (const auto& [key, retirement] : retired) keys.push_back(key);
    if (!remove(keys, step)) return;
    for (const auto& [key, retirement] : retired) {
      for (const PackId& pack : retirement.packs) step.put(kStale, placeRowKey(pack, key), {});
      if (retirement.may_hold_erased) step.count(kBundlesToClear, 0 - uint64_t{1});
      step.count(kPacksRewritten, retirement.packs_rewritten);
      step.count(kBytesFreed, retirement.freed_bytes);
      step.count(kUnusedBytesRetired, retirement.unused_bytes);
      if (retirement.packs_rewritten == 0) step.count(kObjectsRemoved);
    }
  }

  Repository& repository_;
  Store& store_;
  PruneParameters parameters_;
  State state_;
  const Roots& roots_ = state_.roots;
  Services& services_;
  ObjectSink& sink_;
  SegmentCache catalog_cache_;
  Planner planner_;
  TableReader packs_;
  TableReader bundles_;
  TableReader used_runs_;
  TableReader dead_;
  TableReader retired_;
  TableReader removed_;
  Wariness wariness_;
};

}  // namespace

void countRemoved(uint64_t size, Step& step) {
  step.count(kObjectsRemoved);
  step.count(kBytesFreed, size);
}

void noteFarewell(const std::string& object, const std::map<std::string, uint64_t>& successors, Step& step) {
  step.put(kNews, farewellRowKey(object), encode(Farewell{wallClock().seconds, successors}));
}

void visitRows(TableReader& table, const Task& task, Step& step, const std::function<void(const Row&)>& visit,
               size_t group_bytes) {
  const auto range = decode<KeyRange>(task.state);
  if (spawnPartitions(table, range, {task.kind, kObjectsInTask, group_bytes, task.weight, kFanOut}, step)) return;
  for (Cursor cursor = table.scan(range); cursor.row() != nullptr; cursor.next()) visit(*cursor.row());
}

std::unique_ptr<Worker> makeWorker(Repository& repository, const PruneParameters& parameters, const Stage& stage,
                                   Services& services, ObjectSink& sink) {
  return std::make_unique<PruneWorker>(repository, parameters, stage, services, sink);
}

}  // namespace sheaf::prune
