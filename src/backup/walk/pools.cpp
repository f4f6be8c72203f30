#include "backup/walk/pools.h"

#include <xxhash.h>

#include <algorithm>

#include "backup/walk/absences.h"
#include "backup/walk/paths.h"
#include "catalog/lineage.h"

namespace sheaf {
namespace {

using Member = Pool::Member;

// A filesystem shrinks when it loses a server or a disk. But ZFS's size wavers with its use, also beneath another.
constexpr uint64_t kTellingPercent = 2;
constexpr uint64_t kSurePercent = 10;
constexpr size_t kMostMissed = 64;

struct PoolTask {
  Bytes path;
  bool is_after = false;
};

Bytes poolKey(ObjectId on_mount, bool is_after) { return mountKey(on_mount) + encode(is_after); }

const Member* memberAt(const Pool& pool, uint64_t slot) {
  const auto found = std::ranges::find(pool.members, slot, &Member::slot);
  return found != pool.members.end() ? &*found : nullptr;
}

// Disks that tell no UUID all have one name.
size_t countUp(const Pool& pool, uint64_t disk) {
  return std::ranges::count_if(pool.members, [&](const Member& each) { return each.disk == disk && !each.is_down; });
}

PoolHealth compareSizes(const Pool& then, const Pool& now) {
  const auto has_lost = [&](uint64_t percent) {
    return now.size > 0 && now.size < then.size - then.size / 100 * percent;
  };
  if (now.size_is_sum && has_lost(kSurePercent)) return PoolHealth::kLacking;
  return has_lost(kTellingPercent) ? PoolHealth::kShrunk : PoolHealth::kUnknown;
}

PoolHealth compare(const Pool& then, const Pool& now) {
  for (const Member& member : now.members) {
    const Member* was = memberAt(then, member.slot);
    if (member.is_down && (was == nullptr || !was->is_down)) return PoolHealth::kLacking;
  }
  if (then.members.empty() || now.members.empty()) return compareSizes(then, now);
  // Members that may hide a loss only add to what the size tells.
  PoolHealth health = then.tells_disks && now.tells_disks ? PoolHealth::kWhole : compareSizes(then, now);
  for (const Member& was : then.members) {
    if (was.is_down || countUp(now, was.disk) >= countUp(then, was.disk)) continue;
    const Member* successor = memberAt(now, was.slot);
    if (successor == nullptr || successor->depth < was.depth) return PoolHealth::kLacking;
    // A brick has no mount point. Its address may change while its files stay, as in a snapshot or among replicas.
    const bool is_brick = !now.tells_disks && successor->depth == 0;
    health = std::max(health, is_brick ? PoolHealth::kUnknown : PoolHealth::kReplaced);
  }
  return health;
}

// A crossed pool that is mounted from other disks may get new ids, and then its place tells.
const KnownPool* findPool(const Handover& last, ObjectId on_mount, std::optional<uint64_t> place = {}) {
  auto found =
      std::ranges::find(last.pools, mountKey(on_mount), [](const KnownPool& each) { return mountKey(each.top); });
  if (found == last.pools.end() && place) found = std::ranges::find(last.pools, *place, &KnownPool::place);
  return found != last.pools.end() ? &*found : nullptr;
}

std::optional<KnownPool> firstAnswer(Walk& walk, ObjectId on_mount) {
  const std::optional<Bytes> row = walk.table(kPoolsTable).get(poolKey(on_mount, /*is_after=*/false));
  return row ? std::optional(decode<KnownPool>(*row)) : std::nullopt;
}

PoolHealth healthOf(const Pool& now, const KnownPool* last, const std::optional<KnownPool>& first) {
  if (last == nullptr) return compare(first ? first->pool : Pool{}, now);
  return std::max(compare(last->pool, now), first ? compare(first->pool, now) : PoolHealth::kWhole);
}

void askPool(Walk& walk, const PoolTask& task, Step& step) {
  KnownPool now{.place = XXH3_64bits(task.path.data(), task.path.size())};
  // The walk meets whatever is wrong with the mount itself.
  if (!walk.source.askPool(walk.source.info().root, task.path, now.top, now.pool).ok()) return;
  step.put(kPoolsTable, poolKey(now.top, task.is_after), encode(now));
  if (walk.accepts_missing) return;
  const KnownPool* last = findPool(walk.handover(), now.top, now.place);
  const bool lacks = healthOf(now.pool, last, firstAnswer(walk, now.top)) == PoolHealth::kLacking;
  if (lacks) step.put(kDenyingMountsTable, mountKey(now.top), idKey(now.top));
  if (task.is_after && (lacks || !walk.table(kDenyingMountsTable).get(mountKey(now.top)).value_or("").empty()) &&
      walk.catalog.record(now.top))
    doubtNames(walk, now.top, step);
}

template <bool IsAfter>
void planAsking(Planner& run) {
  std::vector<Bytes> paths = run.context.source.poolPaths();
  if (paths.empty()) return;
  const Filter filter(run.context.parameters);
  for (Bytes& path : paths) {
    if (path.empty() || !filter.rules().excludesDirectory(path))
      run.stage.tasks.push_back(makeTask(BackupTask::kAskPool, PoolTask{std::move(path), IsAfter}));
  }
}

// For a night that has not shown that `now` has all the files of `then`. It only learns of what the pool has gained.
Pool withGains(Pool then, const Pool& now) {
  then.size = std::max(then.size, now.size);
  if (then.members.empty()) return then;
  for (const Member& member : now.members) {
    if (member.is_down) continue;
    std::erase_if(then.members, [&](const Member& was) { return was.slot == member.slot && was.is_down; });
    if (memberAt(then, member.slot) == nullptr && countUp(then, member.disk) == 0) then.members.push_back(member);
  }
  return then;
}

std::vector<ObjectId> someMissed(TableReader& denials, ObjectId on_mount) {
  const Bytes mount = mountKey(on_mount);
  std::vector<ObjectId> missed;
  for (Cursor rows = denials.scan(prefixRange(mount)); rows.row() && missed.size() < kMostMissed; rows.next()) {
    if (rows.row()->key != mount) missed.push_back(keyId(rows.row()->key.substr(mount.size())));
  }
  return missed;
}

}  // namespace

Outcome askHealth(Walk& walk, const Handle& directory, PoolHealth& health) {
  health = PoolHealth::kUnknown;
  const std::optional<KnownPool> first = firstAnswer(walk, directory.id);
  const KnownPool* last = findPool(walk.handover(), directory.id);
  if (!first && (last == nullptr || walk.source.poolPaths().empty())) return {};
  ObjectId found;
  Pool now;
  const Outcome outcome = walk.source.askPool(directory, "", found, now);
  if (outcome.ok()) health = healthOf(now, last, first);
  return outcome;
}

bool missesAllStill(Walk& walk, ObjectId on_mount) {
  const KnownPool* last = findPool(walk.handover(), on_mount);
  if (last == nullptr || last->missed.empty()) return false;
  if (const auto known = walk.misses_all.find(last->top); known != walk.misses_all.end()) return known->second;
  PathFinder finder(walk);
  const auto is_back = [&](ObjectId id) {
    const std::optional<ObjectRecord> record = walk.base().record(id);
    const std::optional<Place> place = record ? walk.base().placeOf(id) : std::nullopt;
    const std::optional<Handle> handle = place ? finder.find(id, *place) : std::nullopt;
    if (!handle || isLasting(walk.baseSnapshot(), id)) return handle.has_value();
    Capture now;
    return walk.source.capture(*handle, record->attributes.type, {.status_only = true}, now).ok() &&
           now.attributes.ctime == record->attributes.ctime;
  };
  const bool misses_all = std::ranges::none_of(last->missed, is_back);
  return walk.misses_all.emplace(last->top, misses_all).first->second;
}

// clang-format off
BackupRows askingPoolsBefore() {
  return {
    {.id = "open/pools", .shown = "open", .consults = {kPoolsTable}, .writes = {kDenyingMountsTable, kPoolsTable},
     .plan = planAsking</*IsAfter=*/false>},
  };
}

BackupRows askingPoolsAfter() {
  return {
    {.id = "seal/pools", .shown = "seal", .consults = {kCatalog, kDenyingMountsTable, kPoolsTable},
     .writes = {kCatalog, kDenyingMountsTable, kFailedListingsTable, kNotesTable, kPoolsTable, kRevisitTable,
         kUnlistedTable}, .plan = planAsking</*IsAfter=*/true>},
  };
}
// clang-format on

void addPoolTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kAskPool, walk, askPool); }

void handOnPools(const Planner& run, const SnapshotInfo& tonight, Handover& next) {
  const Handover& last = run.handover();
  if (!run.has(kPoolsTable) && last.pools.empty()) return;
  TableReader answers(run.cache, tableOf(run.stage.tables, kPoolsTable));
  TableReader denials(run.cache, tableOf(run.stage.tables, kDenyingMountsTable));
  const bool accepts = run.context.parameters.accept_missing;
  const bool listed_all = tonight.pending == 0 && tonight.mode != BackupMode::kList;
  std::map<Bytes, KnownPool> pools;
  for (Cursor rows = answers.scan({}); rows.row(); rows.next()) {
    KnownPool now = decode<KnownPool>(rows.row()->value);
    const Bytes mount = mountKey(now.top);
    const bool is_denied = denials.get(mount).has_value();
    const KnownPool* then = pools.contains(mount) ? &pools[mount] : findPool(last, now.top, now.place);
    const Pool answer = now.pool;
    const bool is_sound = listed_all && !is_denied;
    // A member counts as down only once its loss has been accepted.
    if (!accepts && !is_sound) std::erase_if(now.pool.members, std::mem_fn(&Member::is_down));
    if (!accepts && !is_sound && then != nullptr) {
      // The members of an earlier release's pool are not known, and its size shows that these are all.
      const bool is_first =
          then->pool.members.empty() && !is_denied && compare(then->pool, answer) <= PoolHealth::kUnknown;
      if (!is_first) now.pool = withGains(then->pool, answer);
      now.missed = is_denied ? someMissed(denials, now.top) : std::vector<ObjectId>();
      if (now.missed.empty()) now.missed = then->missed;
    }
    pools[mount] = std::move(now);
  }
  // One that is not mounted tonight has kept its files.
  CatalogView catalog(run.cache, run.stage.tables, run.context.source.info().root.id);
  for (const KnownPool& each : last.pools) {
    if (catalog.record(each.top)) pools.emplace(mountKey(each.top), each);
  }
  for (auto& [mount, each] : pools) {
    if (!isOnCrossedMount(each.top)) next.capacity = each.pool.size;
    next.pools.push_back(std::move(each));
  }
}

}  // namespace sheaf
