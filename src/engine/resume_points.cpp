#include "engine/resume_points.h"

#include <ranges>

#include "base/warnings.h"
#include "engine/losses.h"
#include "engine/shard_tracker.h"

namespace sheaf {
namespace {

// The oldest first.
std::vector<std::string> keysIn(Store& store, const std::string& folder) {
  std::vector<std::string> keys;
  store.list(folder, [&](const Store::Entry& entry) { keys.push_back(entry.key); });
  std::ranges::sort(keys);
  return keys;
}

void removeIfAllowed(Store& store, const std::vector<std::string>& keys) {
  if (!keys.empty()) tolerate(Fault::kDenied, [&] { store.remove(keys); });
}

// Where nothing may be deleted, an empty object whose key ends so makes all before it void.
constexpr const char* kVoidMark = "-void";

std::vector<std::string> pointsOf(Store& store, const std::string& name) {
  std::vector<std::string> keys = keysIn(store, stored::kResumePoints.folder(name));
  const auto is_mark = [](const std::string& key) { return key.ends_with(kVoidMark); };
  keys.erase(keys.begin(), std::find_if(keys.rbegin(), keys.rend(), is_mark).base());
  return keys;
}

void retire(Store& store, const std::vector<std::string>& keys) {
  removeIfAllowed(store, keys);
  if (keys.empty() || keys.back().ends_with(kVoidMark)) return;
  // A backup's store does not tell that a deletion was denied.
  if (tolerate(Fault::kNotFound, [&] { store.size(keys.back()); })) store.put(keys.back() + kVoidMark, {});
}

std::optional<Run> readPoint(Workspace& workspace, const std::string& key) {
  try {
    return decode<Run>(workspace.sealer.open(key, workspace.store.get(key)));
  } catch (const Error& error) {
    if (!isLoss(error)) throw;
    return std::nullopt;
  }
}

// The ledger names each point before the store has it. So one that lacks the newest has been put back from a copy.
void noteInLedger(RunRecords& records, const std::string& point) {
  Workspace& workspace = records.workspace();
  while (true) {
    const auto [newest, version] = readRecord<std::string>(workspace, records.newestPointKey());
    if (newest >= point || prepareSwap(workspace, records.newestPointKey(), version, point)()) return;
  }
}

// It has come to its result, or a prune has taken it for dead.
bool isOver(Store& store, const Run& run) {
  return !keysIn(store, stored::kManifests.folder(run.id)).empty() ||
         tolerate(Fault::kNotFound, [&] { store.size(stored::kAbandonedRuns.key(run.id)); });
}

}  // namespace

void storeResumePoint(RunRecords& records, Run run, StagePlan plan, Time time) {
  Workspace& workspace = records.workspace();
  const auto [newest, version] = readRecord<std::string>(workspace, records.newestPointKey());
  // The records may be of different moments. A shard counts only with the one that has given its tasks away.
  const ShardTracker shards = ShardTracker::load(records, plan);
  plan.shards.clear();
  for (const auto& [id, shard] : shards.open()) plan.shards.push_back(shard.state.record.checkpoint);
  for (const auto& [id, shard] : shards.finished()) plan.shards.push_back(shard.record.checkpoint);
  plan.planned = time;
  // A lead may outlast a ledger that is put back, and must not store that in place of good points.
  if (resumeFromPoint(workspace, run.name)) return;
  // The lead of a later stage removes the keys of this one.
  if (const std::optional<Run> latest = findRun(workspace, run.name);
      !latest || latest->stage_object != run.stage_object)
    return;
  run.stage_object = randomName();
  records.preparePut(run.stage_object, plan)();

  const std::string folder = stored::kResumePoints.folder(run.name);
  std::vector<std::string> older = keysIn(workspace.store, folder);
  const std::string key = fmt::format("{}{:016x}{:08x}-{}", folder, time.seconds, time.nanoseconds, randomName());
  // One that has been put back meanwhile refuses this, and so still shows as old.
  if (!prepareSwap(workspace, records.newestPointKey(), version, std::max(newest, key))()) return;
  workspace.store.put(key, workspace.sealer.seal(key, encode(run)));
  if (!older.empty()) older.pop_back();
  removeIfAllowed(workspace.store, older);
}

void removeResumePoints(Workspace& workspace, const std::string& name) {
  retire(workspace.store, keysIn(workspace.store, stored::kResumePoints.folder(name)));
}

void removeVoidResumePoints(Store& store) {
  const std::vector<std::string> keys = keysIn(store, stored::kResumePoints.folder());
  for (auto mark = keys.begin(); mark != keys.end(); ++mark) {
    if (!mark->ends_with(kVoidMark)) continue;
    store.remove(std::vector(std::ranges::lower_bound(keys, mark->substr(0, mark->rfind('/') + 1)), mark));
    // Last, or an interruption would bring them back.
    store.remove({*mark});
  }
}

std::set<std::string> runsWithResumePoints(Workspace& workspace) {
  const std::string folder = stored::kResumePoints.folder();
  std::set<std::string> names;
  for (const std::string& key : keysIn(workspace.store, folder))
    names.insert(key.substr(folder.size(), key.rfind('/') - folder.size()));
  return names;
}

bool resumeFromPoint(Workspace& workspace, const std::string& name, bool is_broken) {
  if (workspace.is_scratch) return false;
  const std::vector<std::string> keys = pointsOf(workspace.store, name);
  if (keys.empty()) return false;
  const auto [latest, version] = readRecord<Run>(workspace, runKey(name));
  const bool is_live = version != Ledger::kAbsent && latest.live();
  for (const std::string& key : keys | std::views::reverse) {
    const std::optional<Run> point = readPoint(workspace, key);
    if (!point || !point->legible() || (latest.id == point->id && latest.state != Run::kOpen)) continue;
    RunRecords records(workspace, point->id);
    const bool lags =
        latest.id == point->id && readRecord<std::string>(workspace, records.newestPointKey()).record < key;
    if (is_live && !is_broken && !lags) return false;
    if (isOver(workspace.store, *point) || findLoss(workspace, *point, /*as_planned=*/true)) continue;
    // No job that is still at work can commit after this, and what one has begun since the point is not named.
    records.removeKeys();
    noteRunName(workspace, name);
    if (!prepareSwap(workspace, runKey(name), version, *point)()) return false;
    noteInLedger(records, keys.back());
    warnUser(
        is_broken
            ? "the open run has lost a part of its work, and goes on from its last resume point"
            : "the ledger has been lost or put back from a copy, so the open run goes on from its last resume point");
    return true;
  }
  if (!is_live) retire(workspace.store, keys);
  return false;
}

}  // namespace sheaf
