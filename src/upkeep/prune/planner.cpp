#include "upkeep/prune/planner.h"

#include <algorithm>

#include "base/retry.h"
#include "repository/joined_bundle.h"
#include "repository/pack_layers.h"
#include "repository/twins.h"
#include "upkeep/erase/records.h"
#include "upkeep/joining.h"
#include "upkeep/prune/compact.h"
#include "upkeep/scratch.h"
#include "upkeep/store_listing.h"

namespace sheaf::prune {
namespace {

constexpr uint64_t kPlacesInTask = 16384;
constexpr size_t kPlaceCacheBytes = 8 * kMiB;
constexpr size_t kIndexesAtOnce = 8;

void letStay(const std::string& bundle, Step& step) { step.put(kBundles, bundleKey(bundle, BundleRow::kStays), {}); }

void untell(const PackId& pack, const KnownCopy& copy, Step& step) {
  if (copy.source == KnownCopy::kLayer) step.put(kStale, placeRowKey(pack, copy.place.bundle), {});
}

// False if the object has gone, or is archived, which leaves it as it is.
bool readsAnything(const std::function<void()>& read) {
  bool found = false;
  return tolerate(Fault::kArchived, [&] { found = tolerate(Fault::kNotFound, read); }) && found;
}

}  // namespace

Planner::Planner(Repository& repository, const State& state, const Stage& stage, SegmentCache& scratch)
    : store_(repository.store()),
      sealer_(repository.sealer()),
      roots_(state.roots),
      places_(store_, sealer_, kPlaceCacheBytes),
      bundles_(scratch, tableOf(stage.tables, kBundles)),
      used_runs_(scratch, tableOf(stage.tables, kUsedRuns)),
      unread_(scratch, tableOf(stage.tables, kUnread)),
      packs_(scratch, tableOf(stage.tables, kPacks)),
      has_all_packs_(counter(stage.counters, kPacksUnlisted) == 0) {
  for (const std::string& key : state.unpruned) {
    const std::string source = sourceOfUnpruned(key);
    erased_shelves_.insert(shelfOf(source));
    // A source shares its packs with its extracts.
    for (const SnapshotInfo& head : roots_.heads) {
      if (head.extract_of == source) erased_shelves_.insert(shelfOf(head.source));
    }
  }
}

// Nothing tells whose its unused bytes were: forgotten snapshots and repeated tasks have left some too.
bool Planner::mayHoldErased(const Bundle& bundle) const {
  const auto isErased = [&](const BundledUse& use) { return erased_shelves_.contains(use.shelf); };
  const auto isOnShelf = [&](uint32_t shelf) { return bundle.entry.key.starts_with(shelfFolder(shelf)); };
  // The prune that has left it without rows may have begun before an erasure, and written it long after.
  if (isJoinedBundle(bundle.entry.key) && !bundle.described && !roots_.filters.empty()) return true;
  return std::ranges::any_of(bundle.uses, isErased) || std::ranges::any_of(erased_shelves_, isOnShelf);
}

bool Planner::hasAllLayers() { return unread_.scan(prefixRange(stored::kPackLayers.prefix)).row() == nullptr; }

// A layer that was read in part may go, so then the next has every row. No layer has only some of a bundle's.
void Planner::tell(const PackId& pack, const KnownCopy& copy, Step& step) {
  if (copy.source != KnownCopy::kLayer || !hasAllLayers())
    step.put(kNews, placeRowKey(pack, copy.place.bundle), encode(copy.place));
}

void Planner::readPlaces(const TablePart& part, Step& step) {
  const bool is_layer = stored::kPackLayers.has(part.root);
  const auto read = [&](const PackLayer& root) {
    TableReader table(places_, root.segments);
    const Partitioning how{
        .kind = kReadPlaces, .rows = kPlacesInTask, .weight = kPackWeight, .state = [&](const KeyRange& range) {
          return encode(TablePart{part.root, range});
        }};
    if (spawnPartitions(table, part.range, how, step)) return;
    const KeyRange places = placeRows();
    std::set<std::string> joined;
    for (Cursor rows = table.scan(part.range); rows.row() != nullptr; rows.next(), yieldIfBusy()) {
      // Those are read too, since their damage would stop every merge.
      if (is_layer && !places.contains(rows.row()->key)) continue;
      const auto place = decode<PackPlace>(rows.row()->value);
      const PackId pack = is_layer ? packOfPlaceRow(rows.row()->key) : packOfKey(rows.row()->key);
      putCopy(step, kPacks, pack, place, is_layer ? KnownCopy::kLayer : KnownCopy::kRunsTable);
      if (isJoinedBundle(place.bundle)) joined.insert(place.bundle);
    }
    for (const std::string& bundle : joined) step.put(kBundles, bundleKey(bundle, BundleRow::kDescribed), {});
  };
  std::optional<PackLayer> root;
  const auto load = [&] { root = loadLayer(store_, sealer_, part.root); };
  std::optional<std::string> damage = damageIn(load);
  if (root) damage = damageIn([&] { read(*root); });
  if (root && !damage) return;
  // Another prune may have merged it meanwhile.
  if (root && !damageIn(load) && !root) damage.reset();
  // A run's table whose root has gone too is what a removal has left.
  if (root && !is_layer && !isWhole(store_, part.root, 0)) damage.reset();
  step.put(kUnread, is_layer ? part.root : runOfKey(part.root), damage.value_or(""));
}

// The row of a listed bundle comes before its others.
std::vector<Planner::Bundle> Planner::bundlesOf(const Task& task, Step& step) {
  std::vector<Bundle> bundles;
  const auto collect = [&](const Row& row) {
    const ByteView object = row.key.substr(0, row.key.find('\0'));
    const auto kind = static_cast<BundleRow>(row.key.at(kBundleGroupBytes));
    if (kind == BundleRow::kListed) bundles.push_back({{std::string(object), decode<uint64_t>(row.value)}});
    if (bundles.empty() || bundles.back().entry.key != object) return;
    bundles.back().described |= kind == BundleRow::kDescribed;
    bundles.back().stays |= kind == BundleRow::kStays;
    if (kind == BundleRow::kPack) bundles.back().uses.push_back(decode<BundledUse>(row.value));
  };
  visitRows(bundles_, task, step, collect, kBundleGroupBytes);
  return bundles;
}

void Planner::readIndexes(const Task& task, Step& step) {
  const bool has_all_rows = hasAllLayers();
  std::vector<Bundle> bundles = bundlesOf(task, step);
  std::erase_if(bundles, [&](const Bundle& bundle) {
    return !isJoinedBundle(bundle.entry.key) || (bundle.described && has_all_rows);
  });
  parallelFor(bundles.size(), kIndexesAtOnce, [&](size_t i) {
    const Store::Entry& bundle = bundles[i].entry;
    PlacedPacks packs;
    const auto damage = damageIn([&] { readsAnything([&] { packs = readBundleIndex(store_, sealer_, bundle); }); });
    if (damage) step.put(kProblems, fmt::format("{}: {}", bundle.key, *damage), {});
    if (packs.empty()) letStay(bundle.key, step);
    for (const auto& [pack, place] : packs) putCopy(step, kPacks, pack, place, KnownCopy::kBundleIndex);
    step.noteProgress();
  });
}

bool Planner::isListed(const KnownCopy& copy) {
  return copy.listed_size || bundles_.get(bundleKey(copy.place.bundle, BundleRow::kListed));
}

// For a pack that is stored by itself. That is done once, since the next layer has its row.
bool Planner::readHeader(const PackId& pack, KnownCopy& copy, bool alone, Step& step) {
  const std::string key = copy.place.bundle;
  const auto read = [&] {
    const PackHeader header(sealer_, pack, store_.getRange(key, 0, kPackHeaderBytes));
    if (header.copySize() > copy.listed_size.value()) fail(Fault::kDamaged, "it is cut short");
    copy.place = header.describe(copy.place);
    copy.place.bundle_size = header.copySize();
  };
  bool found = false;
  const auto damage = damageIn([&] { found = readsAnything(read); });
  if (damage && alone) step.put(kProblems, problemKey(fmt::format("{}: {}", key, *damage), pack), {});
  // One that is damaged is replaced from the others.
  if (!found && (alone || !damage)) letStay(key, step);
  return found;
}

void Planner::noteUsedRun(const PackUse& use, Step& step) {
  const std::string run = runOfPack(use.pack);
  const bool placed =
      std::ranges::any_of(use.copies, [](const KnownCopy& copy) { return copy.source >= KnownCopy::kRunsTable; });
  step.put(kUsedRuns, run, placed ? ByteView() : kUnplaced);
  if (const Bytes damage = placed ? Bytes() : unread_.get(run).value_or(""); !damage.empty())
    step.put(kProblems, damage, {});
}

void Planner::planPack(PackUse use, Step& step) {
  if (roots_.pinned_runs.contains(runOfPack(use.pack))) {
    for (const KnownCopy& copy : use.copies) {
      letStay(copy.place.bundle, step);
      if (copy.source != KnownCopy::kListing) tell(use.pack, copy, step);
    }
    return;
  }
  if (use.extents.empty()) {
    for (const KnownCopy& copy : use.copies) {
      if (copy.listed_size) step.put(kDead, copy.place.bundle, encode(*copy.listed_size));
      if (!roots_.may_be_copying) untell(use.pack, copy, step);
    }
    return;
  }
  noteUsedRun(use, step);
  bool is_served = false;
  std::vector<std::string> listed;
  std::optional<std::string> damage;
  for (KnownCopy& copy : use.copies) {
    const std::string key = copy.place.bundle;
    if (!isListed(copy)) {
      // Unless a later copy serves, the listing has missed it, or it is lost and may be put back: check tells which.
      is_served ? untell(use.pack, copy, step) : tell(use.pack, copy, step);
      continue;
    }
    listed.push_back(key);
    if (copy.listed_size) step.put(kBundles, bundleKey(key, BundleRow::kListed), encode(*copy.listed_size));
    const bool has_place =
        copy.source != KnownCopy::kListing || readHeader(use.pack, copy, use.copies.size() == 1, step);
    if (has_place) tell(use.pack, copy, step);
    BundledUse bundled{.pack = use.pack, .place = copy.place, .shelf = use.shelf};
    if (has_place && !is_served) {
      const PackHeader header(copy.place);
      const auto lack = damageIn([&] { bundled.useful_bytes = header.copySize() - unusedBytes(header, use); });
      if (lack) damage = fmt::format("{}: {}", key, *lack);
      is_served = !lack;
    }
    step.put(kBundles, bundleKey(key, BundleRow::kPack) + packRowKey(use.pack), encode(bundled));
  }
  if (listed.empty()) step.count(kPacksUnlisted);
  // Two copies may have all of it between them.
  if (damage && listed.size() == 1) {
    step.put(kProblems, problemKey(*damage, use.pack), {});
    letStay(listed.front(), step);
  }
}

// Whether its index has no pack in use that the plan does not know to lie in it. Those get their rows back.
bool Planner::knowsAllOf(const Bundle& bundle, Step& step) {
  PlacedPacks packs;
  damageIn([&] { readsAnything([&] { packs = readBundleIndex(store_, sealer_, bundle.entry); }); });
  step.noteProgress();
  std::set<PackId> known;
  for (const BundledUse& use : bundle.uses) known.insert(use.pack);
  bool knows_all = !packs.empty();
  for (const auto& [pack, place] : packs)
    knows_all = knows_all && (known.contains(pack) || readPackUse(packs_, pack).extents.empty());
  if (!knows_all) putPlaces(packs, step, kNews);
  return knows_all;
}

void Planner::planBundles(const Task& task, Step& step) {
  for (const Bundle& bundle : bundlesOf(task, step)) planBundle(bundle, step);
}

bool Planner::mayGo(const Bundle& bundle, Step& step) {
  const std::string& key = bundle.entry.key;
  if (bundle.stays) return false;
  if (!isJoinedBundle(key)) return !isBundleKey(key) || used_runs_.get(runOfKey(key)) != kUnplaced;
  return !roots_.may_be_copying && (has_all_packs_ || knowsAllOf(bundle, step));
}

void Planner::planBundle(const Bundle& bundle, Step& step) {
  const std::string& key = bundle.entry.key;
  if (roots_.pinned_runs.contains(runOfKey(key))) return;
  if (!mayGo(bundle, step)) return step.count(kBundlesToClear, bundle.uses.empty() || mayHoldErased(bundle) ? 1 : 0);
  if (bundle.uses.empty()) return step.put(kDead, key, encode(bundle.entry.size));
  Candidate candidate{.bundle = bundle.entry, .shelf = bundle.uses.front().shelf};
  for (const BundledUse& use : bundle.uses) {
    candidate.useful_bytes += use.useful_bytes;
    candidate.packs += use.useful_bytes > 0 ? 1 : 0;
  }
  // A joined bundle would only get other padding, and another index.
  const uint64_t packs_size = bundle.uses.front().place.packs_size;
  const uint64_t size = packs_size > 0 ? packs_size : bundle.entry.size;
  candidate.unused_bytes = size - std::min(size, candidate.useful_bytes);
  // It may lie on tape, so it goes only as a whole.
  if (stored::kLargeBundles.has(key)) return step.count(kColdBytesUnused, candidate.unused_bytes);
  step.count(kBytesKept, size);
  step.count(kBytesUnused, candidate.unused_bytes);
  if (candidate.unused_bytes == 0 && candidate.useful_bytes > 0) return;
  candidate.may_hold_erased = mayHoldErased(bundle);
  if (candidate.may_hold_erased) step.count(kBundlesToClear);
  step.put(kCandidates, candidateKey(candidate), encode(candidate));
}

}  // namespace sheaf::prune
