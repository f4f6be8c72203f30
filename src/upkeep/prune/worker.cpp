#include "base/retry.h"
#include "engine/partition.h"
#include "upkeep/prune/compact.h"
#include "upkeep/prune/state.h"
#include "upkeep/scratch.h"

namespace sheaf::prune {
namespace {

constexpr size_t kListingBufferBytes = 16 * kMiB;
constexpr size_t kListedInTask = 4000;
constexpr uint64_t kObjectsInTask = 1000;
constexpr size_t kFanOut = 64;

// Of "<kind>/<run>/...". Empty for a stray file, which is none of prune's business.
std::string runOf(std::string_view key) {
  constexpr size_t kRunDigits = 16;
  key.remove_prefix(key.find('/') + 1);
  const bool named = key.find_first_not_of("0123456789abcdef") == kRunDigits && key[kRunDigits] == '/';
  return std::string(named ? key.substr(0, kRunDigits) : "");
}

// The rest of a listing that has got to `reached`. A run that fills a whole step is likely to be large, so
// what is left of it is cut by the first digits of its writers' names.
void spawnRest(ListTask rest, const std::string& reached, Step& step) {
  constexpr int kCuts = 256;
  const std::string run = runOf(reached);
  const bool filled = !run.empty() && runOf(rest.after) == run;
  rest.after = reached;
  for (int digits = 0; filled && digits <= kCuts; ++digits) {
    const std::string cut =
        fmt::format("{}{}/{}", rest.folder, run, digits < kCuts ? fmt::format("{:02x}", digits) : "z");
    if (cut <= rest.after || (!rest.until.empty() && cut >= rest.until)) continue;
    step.spawn(makeTask(kListFolder, ListTask{rest.folder, std::exchange(rest.after, cut), cut}));
  }
  step.spawn(makeTask(kListFolder, rest));
}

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
        packs_(services.cache, tableOf(stage.tables, kPacks)),
        dead_(services.cache, tableOf(stage.tables, kDead)),
        rewrites_(services.cache, tableOf(stage.tables, kRewrites)) {}

  size_t width() const override { return kUpkeepWidth; }

  void run(const Task& task, Step& step) override {
    switch (task.kind) {
      case kListFolder:
        return listFolder(decode<ListTask>(task.state), step);
      case kMarkManifest:
        return noteDamage(step, [&] { markManifest(decode<SnapshotInfo>(task.state), step); });
      case kMarkUses:
        return noteDamage(step, [&] { markUses(catalog_cache_, task, step, kPacks); });
      case kPlanPacks:
        return visitPacks(packs_, task, step, [&](const PackUse& use) { planPack(use, step); });
      case kRemoveDead:
        return removeDead(task, step);
      case kSpawnRewrites:
        return visitRows(rewrites_, task, step,
                         [&](const Row& row) { step.spawn({kRewrite, kPackWeight, Bytes(row.value)}); });
      case kRewrite:
        return rewrite(decode<Rewrite>(task.state), step);
      default:
        Decoder::malformed();
    }
  }

 private:
  static void noteDamage(Step& step, const std::function<void()>& call) {
    if (const auto damage = damageIn(call)) step.put(kProblems, *damage, {});
  }

  // Runs a task whose state is a KeyRange: spawns its pieces, or visits its rows.
  static void visitRows(TableReader& table, const Task& task, Step& step,
                        const std::function<void(const Row&)>& visit) {
    const auto range = decode<KeyRange>(task.state);
    if (spawnPartitions(table, range, {task.kind, kObjectsInTask, 0, task.weight, kFanOut}, step)) return;
    for (Cursor cursor = table.scan(range); cursor.row() != nullptr; cursor.next()) visit(*cursor.row());
  }

  bool isPinned(std::string_view key) const {
    const std::string run = runOf(key);
    return roots_.pinned_runs.contains(run) || (key.starts_with("history/") && roots_.snapshots.contains(run));
  }

  void listFolder(const ListTask& task, Step& step) {
    const bool packs = task.folder == "packs/" || task.folder == "moved/";
    const auto isPast = [&](const std::string& key) { return !task.until.empty() && key > task.until; };
    // A directory is listed in one step, however large it is.
    RowBuffer rows;
    std::string run;
    const auto drain = [&] { step.attach(packs ? kPacks : kDead, rows.drain(services_.sealer, sink_)); };
    const auto reached = store_.listSome(task.folder, task.after, kListedInTask, [&](const Store::Entry& entry) {
      const std::optional<PackId> pack = parsePackKey(entry.key);
      if (isPast(entry.key) || (packs ? !pack : runOf(entry.key).empty())) return;
      if (runOf(entry.key) != run) {
        run = runOf(entry.key);
        step.put(kRuns, run, {});
      }
      rows.add({packs ? copyKey(*pack, entry.key) : entry.key, encode(entry.size), step.stamp()});
      if (rows.memoryBytes() >= kListingBufferBytes) drain();
    });
    drain();
    if (reached && !isPast(*reached)) spawnRest(task, *reached, step);
  }

  void markManifest(const SnapshotInfo& info, Step& step) {
    Snapshot snapshot;
    if (!tolerate(Fault::kNotFound, [&] { snapshot = repository_.load(info); })) {
      fail(Fault::kDamaged, "another prune has removed snapshot {} meanwhile", info.id);
    }
    step.erase(kDead, info.manifest);
    for (const auto& [id, table] : snapshot.tables) {
      for (const Segment& segment : table) step.erase(kDead, segment.object);
    }
  }

  void planPack(const PackUse& use, Step& step) {
    if (isPinned(packKey(use.pack))) return;
    // A pack with no copy here was missed by the listing, or is lost: check tells which.
    if (use.copies.empty()) return;
    if (!use.extents.empty()) return planRewrite(use, step);
    for (const Store::Entry& copy : use.copies) step.put(kDead, copy.key, encode(copy.size));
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
    const bool thin = unused * 100 > latest.size * parameters_.most_unused_percent;
    if (!thin) step.count(kBytesUnused, unused);
    if (!parameters_.dry_run) {
      if (thin || !alone) step.put(kRewrites, latest.key, encode(Rewrite{use.pack, thin}));
      return;
    }
    step.count(kPacksRewritten, thin ? 1 : 0);
    step.count(kBytesFreed, thin ? unused : 0);
    for (const Store::Entry& copy : std::span(use.copies).first(use.copies.size() - 1)) countRemoved(copy, step);
  }

  static void countRemoved(const Store::Entry& object, Step& step) {
    step.count(kObjectsRemoved);
    step.count(kBytesFreed, object.size);
  }

  // Rule 5.
  void remove(const std::vector<std::string>& keys) {
    if (!rootsStillHold(repository_, roots_)) {
      fail(Fault::kFailed,
           "the store no longer shows the snapshots and tombstones that this prune began with, so it has stopped. "
           "Was the store put back from a copy?");
    }
    store_.remove(keys);
  }

  void removeDead(const Task& task, Step& step) {
    std::vector<std::string> keys;
    visitRows(dead_, task, step, [&](const Row& row) {
      if (isPinned(row.key)) return;
      keys.emplace_back(row.key);
      countRemoved({.size = decode<uint64_t>(row.value)}, step);
    });
    if (!parameters_.dry_run && !keys.empty()) remove(keys);
  }

  // False if there is no room, or it does not read back. Another prune may have replaced it already.
  bool storeCopy(const std::string& key, ByteView bytes, Step& step) {
    if (!tolerate(Fault::kNoSpace, [&] { store_.put(key, bytes); })) {
      step.count(kPacksWithoutRoom);
      return false;
    }
    Bytes stored;
    if (!tolerate(Fault::kNotFound, [&] { stored = persist([&] { return store_.get(key); }); })) return false;
    if (stored != bytes) step.put(kProblems, key + ": it does not read back as it was written", {});
    return stored == bytes;
  }

  // Leaves one copy, and a sound one: rule 3. The old ones go at once, so compacting needs room only for the packs
  // that are under way.
  void rewrite(const Rewrite& work, Step& step) {
    const PackUse use = readPackUse(packs_, work.pack);
    std::vector<Store::Entry> old = use.copies;
    Bytes compacted;
    std::optional<std::string> damage;
    for (auto copy = old.rbegin(); copy != old.rend() && compacted.empty(); ++copy) {
      Bytes bytes;
      if (!tolerate(Fault::kNotFound, [&] { bytes = store_.get(copy->key); })) return;
      const auto found = damageIn([&] { compacted = compactCopy(repository_.sealer(), use, bytes); });
      if (found && !damage) damage = fmt::format("{}: {}", copy->key, *found);
    }
    if (compacted.empty()) return step.put(kProblems, damage.value(), {});

    const Store::Entry latest = old.back();
    old.pop_back();
    const bool replaced = (work.thin || damage) && storeCopy(successorKey(latest.key), compacted, step);
    if (damage && !replaced) return;
    std::vector<std::string> keys;
    for (const Store::Entry& copy : old) {
      keys.push_back(copy.key);
      countRemoved(copy, step);
    }
    if (replaced) {
      keys.push_back(latest.key);
      step.count(kPacksRewritten);
      step.count(kBytesFreed, latest.size - std::min<uint64_t>(latest.size, compacted.size()));
    }
    if (!keys.empty()) persist([&] { remove(keys); });
  }

  Repository& repository_;
  Store& store_;
  PruneParameters parameters_;
  Roots roots_;
  Services& services_;
  ObjectSink& sink_;
  SegmentCache catalog_cache_;
  TableReader packs_;
  TableReader dead_;
  TableReader rewrites_;
};

}  // namespace

std::unique_ptr<Worker> makeWorker(Repository& repository, const PruneParameters& parameters, const Stage& stage,
                                   Services& services, ObjectSink& sink) {
  return std::make_unique<PruneWorker>(repository, parameters, stage, services, sink);
}

}  // namespace sheaf::prune
