#include <algorithm>

#include "base/retry.h"
#include "engine/partition.h"
#include "repository/joined_bundle.h"
#include "repository/pack_finder.h"
#include "store/unserved.h"
#include "upkeep/check/notes.h"
#include "upkeep/copy/admission.h"
#include "upkeep/copy/alarm.h"
#include "upkeep/copy/catalogs.h"
#include "upkeep/copy/losses.h"
#include "upkeep/copy/offer.h"
#include "upkeep/copy/widening.h"
#include "upkeep/erase/copies.h"
#include "upkeep/erase/records.h"
#include "upkeep/joining.h"
#include "upkeep/prune/compact.h"
#include "upkeep/scratch.h"
#include "upkeep/store_listing.h"

namespace sheaf::copy {
namespace {

std::optional<std::pair<TableId, Bytes>> rowOfBundle(const std::string& key) {
  if (!isBundleKey(key)) return std::nullopt;
  return {{kListed, key}};
}

// Far more than prunes will ever add to that of an earlier pull.
uint64_t generationOfPull() {
  const Time now = wallClock();
  return static_cast<uint64_t>(std::max<int64_t>(now.seconds, 0)) * 1'000'000'000 + now.nanoseconds;
}

class CopyWorker final : public Worker {
 public:
  CopyWorker(Repository& origin, Repository& destination, const Stage& stage, Services& services, ObjectSink& sink)
      : destination_(destination),
        origin_location_(origin.access().location),
        offer_(origin, destination, services.run),
        services_(services),
        sink_(sink),
        origin_cache_(origin_.store(), origin_.sealer(), kCatalogCacheBytes),
        finder_(origin_.store(), origin_.sealer()),
        copies_(destination_.store(), destination_.sealer()),
        wanted_(services.cache, tableOf(stage.tables, kWanted)),
        present_(services.cache, tableOf(stage.tables, kPresent)),
        fetched_(services.cache, tableOf(stage.tables, kFetched)),
        unfetched_(services.cache, tableOf(stage.tables, kUnfetched)),
        catalogs_(origin_, origin_cache_, destination, stage, services),
        listed_(services.cache, tableOf(stage.tables, kListed)),
        manifests_(services.cache, tableOf(stage.tables, kManifests)),
        shelves_(shelvesOf(decode<State>(stage.state).snapshots)),
        comparisons_(comparisonsOf(decode<State>(stage.state))),
        all_read_(counter(stage.counters, kCatalogsUnread) == 0),
        is_cold_(stage.is_cold) {
    const auto state = decode<State>(stage.state);
    for (const SnapshotInfo& info : state.snapshots) {
      sources_.insert(pulledWith(info));
      Time& oldest = oldest_.try_emplace(pulledWith(info), info.started).first->second;
      oldest = std::min(oldest, info.started);
      has_extracts_ |= !info.extract_of.empty();
      const auto base = state.bases.find(info.source);
      follows_sifted_ |= base != state.bases.end() && base->second.arrival.value_or(PullDates()).is_sifted;
      has_gap_ |=
          base != state.bases.end() && (base->second.removed || base->second.stepped_back_at != info.stepped_back_at);
    }
    for (const auto& [source, head] : state.bases) has_extracts_ |= sources_.contains(state.newestFor(head).extract_of);
    if (state.phase != Phase::kSeal) return;
    const CheckRecord last_check = loadCheckRecord(destination_).value_or(CheckRecord{});
    suspects_.insert(last_check.damaged_packs.begin(), last_check.damaged_packs.end());
  }

  size_t width() const override { return kUpkeepWidth; }

  Throttle* throttle() override { return &offer_.throttle(); }

  void windDown(WindDown level) override { wind_down_ = level; }

  void run(const Task& task, Step& step) override {
    try {
      dispatch(task, step);
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged) throw;
      if (isUnserved(error)) fail(Fault::kUnreadable, "cannot copy: {}", error.what());
      failForDamage(error.what());
    }
  }

 private:
  void readCatalog(const Task& task, Step& step) {
    switch (task.kind) {
      case kMarkWanted:
        return markUses(origin_cache_, task, step, kWanted, {}, {}, shelves_);
      case kCopySegment:
        return catalogs_.copySegment(decode<Segment>(task.state), step);
      case kKeepSegment: {
        const auto [segment, copies] = decode<std::pair<Segment, Table>>(task.state);
        return catalogs_.keepSegment(segment, copies, step);
      }
      case kMeasureListed:
        return catalogs_.measureListed(decode<ListCopy>(task.state), step);
      case kCopyListed:
        return catalogs_.planListed(decode<ListCopy>(task.state), step);
      case kCopyList:
        return catalogs_.copyList(decode<ListCopy>(task.state), step);
      case kTranslate:
        return catalogs_.translate(decode<SnapshotInfo>(task.state), step);
      default:
        Decoder::malformed();
    }
  }

  void dispatch(const Task& task, Step& step) {
    switch (task.kind) {
      case kMarkPresent:
        if (damageIn([&] { markUses(services_.cache, task, step, kPresent); })) step.count(kCatalogsUnread);
        return;
      case kMeasurePacks:
        return visitPacks(wanted_, task, step, [&](const PackUse& use) {
          if (!isLacking(use)) return;
          for (const auto& [block, extents] : use.extents) step.count(kNewBytes, sizeOf(extents));
        });
      case kCountDrops:
        return noteDrops(task, step);
      case kPlanPacks:
        return spawnBundles(task, kCopyPacks, step,
                            [&](const PackUse& use) { return isLacking(use) && !isFetched(use); });
      case kCopyPacks:
      case kMendPacks:
        return copyPacks(task, step);
      case kListPacks:
        return listIntoTables(destination_.store(), task, rowOfBundle, services_.sealer, sink_, step);
      case kSealPacks:
        return spawnBundles(task, kMendPacks, step,
                            [&](const PackUse& use) { return suspects_.contains(use.pack) || !isWhole(use); });
      default:
        noteCatalogLoss(step, [&] { readCatalog(task, step); });
    }
  }

  PackAdmission admit(const PackUse& use) { return admitPack(use, readPackUse(present_, use.pack), all_read_); }

  // One task for each bundle that those packs will fill which `is_due` accepts. A bundle has the packs of one run,
  // as the origin's has: those tend to die together, and a full disk can free only what is wholly dead.
  void spawnBundles(const Task& task, TaskKind kind, Step& step, const std::function<bool(const PackUse&)>& is_due) {
    std::map<std::tuple<uint32_t, uint64_t, std::string_view>, std::map<PackId, uint64_t>> by_shelf_and_run;
    visitPacks(wanted_, task, step, [&](const PackUse& use) {
      if (!is_due(use)) return;
      for (const auto& [block, extents] : use.extents)
        by_shelf_and_run[{use.shelf, use.pack.run, bundleKindFor(use.pack, is_cold_).prefix}][use.pack] +=
            sizeOf(extents);
    });
    for (const auto& [group, sizes] : by_shelf_and_run) {
      std::vector<PackId> packs;
      uint64_t bytes = 0;
      for (const auto& [pack, size] : sizes) {
        packs.push_back(pack);
        bytes += size;
        if (bytes < JoinedBundle::kWantedBytes && pack != sizes.rbegin()->first) continue;
        step.spawn(makeTask(kind, std::pair(std::get<0>(group), std::exchange(packs, {})), kPackWeight));
        bytes = 0;
      }
    }
  }

  // For an earlier plan of this run.
  bool isFetched(const PackUse& use) {
    return admitPack(use, readPackUse(fetched_, use.pack), /*all_read=*/true) == PackAdmission::kPresent &&
           unfetched_.scan(prefixRange(packRowKey(use.pack))).row() == nullptr;
  }

  // Only a copy that lacks some of what its origin has built on needs that. What was erased must not come back.
  bool mayWiden(const PackUse& use) {
    if (follows_sifted_) return true;
    const auto mayBeUndone = [&](const auto& source) {
      return mayKeepWhatCopyErased(origin_, destination_, source, oldest_.at(source));
    };
    const auto hasErased = [&](const auto& source) { return !listErasures(destination_, source).empty(); };
    if (std::ranges::any_of(sources_, mayBeUndone)) return false;
    return has_extracts_ || has_gap_ || std::ranges::any_of(sources_, hasErased) ||
           !damageIn([&] { readCompacted(destination_, copies_, use); });
  }

  bool isLacking(const PackUse& use) {
    const PackAdmission admission = admit(use);
    if (admission == PackAdmission::kWiden && !mayWiden(use)) {
      fail(
          Fault::kFailed,
          "a new snapshot would add to {}, which the copy's snapshots read. No backup does that, so the origin has "
          "been tampered with, unless something has been erased from the copy alone: then erase that in the origin too",
          packKey(use.pack));
    }
    return admission != PackAdmission::kPresent;
  }

  [[noreturn]] void failForOwnDamage(const std::string& damage) const {
    fail(Fault::kFailed,
         "the copy has lost contents that its snapshots share with the new ones: {}. `copy` replaces none of those. If "
         "the origin can be trusted, run `sheaf -r {} check --repair --from {}`",
         damage, destination_.access().location, origin_location_);
  }

  // All of it, since it is unknown what is in use. Nothing if the copy has no object of it.
  std::optional<Bytes> readOwnPack(const PackUse& use) {
    if (!copies_.isKnown(use.pack)) return std::nullopt;
    Bytes whole;
    bool found = false;
    const auto read = [&](const PackCopy& copy) {
      destination_.store().size(copy.key);
      found = true;
      whole = destination_.store().getRange(copy.key, copy.offset, copy.header.copySize());
      compactCopy(destination_.sealer(), use, PackHeader(destination_.sealer(), use.pack, whole), whole);
    };
    const auto damage = damageIn([&] { copies_.reading(use.pack, read); });
    if (damage && found) failForOwnDamage(*damage);
    return damage ? std::nullopt : std::optional(std::move(whole));
  }

  bool isWhole(const PackUse& use) {
    return !damageIn([&] { requireSlots(headerOfWhole(copies_, listed_, use.pack), use); });
  }

  // The listing may have missed it, or an earlier seal mended it. Of one on tape, only a check can tell.
  bool needsMending(const PackUse& use) {
    const auto damage =
        damageIn([&] { tolerate(Fault::kArchived, [&] { readCompacted(destination_, copies_, use); }); });
    if (damage && admit(use) == PackAdmission::kPresent) failForOwnDamage(*damage);
    return damage.has_value();
  }

  // Nothing if the origin has lost some of it.
  std::optional<Bytes> fetch(const PackUse& use, Step& step) {
    const PackAdmission admission = admit(use);
    std::optional<Bytes> copy = admission == PackAdmission::kOwnFirst ? readOwnPack(use) : std::nullopt;
    if (!copy) copy = readOrNoteLosses(origin_, finder_, use, step);
    if (!copy || admission != PackAdmission::kWiden) return copy;
    const PackUse present = readPackUse(present_, use.pack);
    Bytes own;
    if (const auto damage = damageIn([&] { own = readCompacted(destination_, copies_, present); }))
      failForOwnDamage(*damage);
    return widenedPack(destination_.sealer(), present, own, use, *copy);
  }

  // An object that is there already may be an earlier attempt's, which a prune is about to delete. A stop drops what
  // is in an open bundle, so each warning of it closes that, and leaves the other packs to a new task.
  void copyPacks(const Task& task, Step& step) {
    const auto [shelf, packs] = decode<std::pair<uint32_t, std::vector<PackId>>>(task.state);
    JoinedBundle bundle(destination_.store(), destination_.sealer(), shelf, bundleKindFor(packs.front(), is_cold_),
                        &wariness_);
    const uint64_t generation = generationOfPull();
    const WindDown wind_down = wind_down_;
    for (auto next = packs.begin(); next != packs.end();) {
      if (wind_down_ != wind_down && !bundle.empty()) {
        step.spawn(makeTask(task.kind, std::pair(shelf, std::vector(next, packs.end())), kPackWeight));
        break;
      }
      const PackId& pack = *next++;
      step.noteProgress();
      const PackUse use = readPackUse(wanted_, pack);
      if (task.kind == kMendPacks && !needsMending(use)) continue;
      const std::optional<Bytes> copy = fetch(use, step);
      if (!copy) continue;
      bundle.add(pack, *copy, std::max(generation, copies_.nextGeneration(pack)));
      if (task.kind == kMendPacks) step.count(kPacksMended);
      step.count(kPacksCopied);
      step.count("bytes_read", copy->size());
      step.count("bytes_stored", copy->size());
    }
    if (!bundle.empty()) putPlaces(bundle.finish(), step, kPlaces);
  }

  void noteDrops(const Task& task, Step& step) {
    const auto range = decode<VersionRange>(task.state);
    if (range.shares.empty()) return;
    const size_t place = SnapshotSet(range.shares.front().snapshots).places().front();
    const auto& [first, comparison] = *std::prev(comparisons_.upper_bound(place));
    const auto load = [&](size_t compared) {
      return compared == first ? destination_.load(comparison.head)
                               : decode<Snapshot>(manifests_.get(comparison.later.at(compared - first - 1)).value());
    };
    const Drops drops = countDrops(destination_, services_.cache, task, first, comparison.later.size(), load, step);
    step.put(kDrops, comparison.key() + randomName(), encode(drops));
  }

  Repository& destination_;
  std::string origin_location_;
  Offer offer_;
  Repository& origin_ = offer_.repository();
  Services& services_;
  ObjectSink& sink_;
  SegmentCache origin_cache_;
  PackFinder finder_;
  PackFinder copies_;  // in the destination
  TableReader wanted_;
  TableReader present_;
  TableReader fetched_;
  TableReader unfetched_;
  CatalogCopier catalogs_;
  TableReader listed_;
  TableReader manifests_;
  std::vector<uint32_t> shelves_;
  std::map<size_t, Comparison> comparisons_;
  bool all_read_;
  bool is_cold_;
  std::set<std::string> sources_;       // that it pulls
  std::map<std::string, Time> oldest_;  // when the first night of each started
  bool has_extracts_ = false;           // of those
  bool has_gap_ = false;                // one of those was not built on the copy's newest
  bool follows_sifted_ = false;         // or on more than the copy has of that
  std::set<PackId> suspects_;
  Wariness wariness_;
  WindDown wind_down_ = WindDown::kNone;
};

}  // namespace

std::map<size_t, Comparison> comparisonsOf(const State& state) {
  std::map<std::string, std::vector<std::string>> later;
  for (const SnapshotInfo& info : state.snapshots) later[info.source].push_back(info.id);
  std::map<size_t, Comparison> comparisons;
  size_t place = 0;
  for (const auto& [source, base] : state.bases) {
    const SnapshotInfo head = state.newestFor(base);
    // Extracts lie months apart, and the nights that they are made of have been compared.
    if (head.removed || !head.extract_of.empty() || !later.contains(source)) continue;
    comparisons[place] = {head, later[source]};
    place += 1 + later[source].size();
  }
  for (const auto& [source, baseline] : state.baselines) {
    comparisons[place] = {baseline, later[source], /*is_baseline=*/true};
    place += 1 + later[source].size();
  }
  return comparisons;
}

std::unique_ptr<Worker> makeWorker(Repository& origin, Repository& destination, const Stage& stage, Services& services,
                                   ObjectSink& sink) {
  return std::make_unique<CopyWorker>(origin, destination, stage, services, sink);
}

}  // namespace sheaf::copy
