#include "engine/records.h"

#include "store/write_blocked.h"

namespace sheaf {
namespace {

constexpr size_t kRemovalsAtOnce = 16;

std::string shardFolder(const std::string& run) { return fmt::format("shards/{}/", run); }
std::string stagePrefix(const std::string& run, uint64_t stamp) {
  return fmt::format("{}{:016x}-", shardFolder(run), stamp);
}

std::string epochSuffix(const Run& run) { return run.epoch == 0 ? "" : fmt::format(".{:016x}", run.epoch); }

}  // namespace

std::string runKey(const std::string& name) { return "runs/" + name; }
std::string limitsKey(const std::string& name) { return "limits/" + name; }
std::string askedKey(const std::string& name) { return "asked/" + name; }
std::string deadlineKey(const std::string& run) { return "deadlines/" + run; }
std::string leadKey(const std::string& run) { return "leads/" + run; }

RunRecords::RunRecords(Workspace& workspace, const Run& run)
    : workspace_(workspace), name_(run.name), run_(run.id), epoch_(epochSuffix(run)) {}

std::string RunRecords::put(ByteView record) {
  return underNewKeys([&] {
    std::string name = randomName();
    workspace_.store.put(objectKey(name), workspace_.sealer.seal(objectKey(name), record));
    return name;
  });
}

bool RunRecords::isAt(const std::string& stage_object) {
  const std::optional<Run> run = findRun(workspace_, name_);
  if (!run || run->id != run_ || !run->live() || epochSuffix(*run) != epoch_) return false;
  return run->stage_object == stage_object || (!stage_object.empty() && run->background_tasks_object == stage_object);
}

std::string RunRecords::shardKey(uint64_t stamp, const std::string& id) const {
  return stagePrefix(run_, stamp) + id + epoch_;
}

std::string RunRecords::newestPointKey() const { return shardFolder(run_) + "point" + epoch_; }

ShardState RunRecords::readShard(uint64_t stamp, const std::string& id) {
  auto [record, version] = readRecord<ShardRecord>(workspace_, shardKey(stamp, id));
  return version == Ledger::kAbsent ? newShard(stamp, id) : ShardState{stamp, id, version, std::move(record)};
}

std::vector<ShardState> RunRecords::listShards(uint64_t stamp) {
  const std::string prefix = stagePrefix(run_, stamp);
  std::vector<ShardState> shards;
  for (const auto& [key, value] : workspace_.ledger.list(shardFolder(run_))) {
    if (!key.starts_with(prefix)) continue;
    const std::string id = key.substr(prefix.size(), key.find('.', prefix.size()) - prefix.size());
    if (key != shardKey(stamp, id)) continue;
    shards.push_back({stamp, id, value.version, openRecord<ShardRecord>(workspace_, key, value).record});
  }
  return shards;
}

void RunRecords::removeShardsBefore(uint64_t stamp, uint64_t background_tasks_stamp) {
  std::vector<std::string> keys;
  for (const auto& [key, value] : workspace_.ledger.list(shardFolder(run_))) {
    if (key < stagePrefix(run_, stamp) && !key.starts_with(stagePrefix(run_, background_tasks_stamp)))
      keys.push_back(key);
  }
  removeKeys(keys);
}

std::vector<std::string> RunRecords::listShardKeys() {
  std::vector<std::string> keys;
  for (const auto& [key, value] : workspace_.ledger.list(shardFolder(run_))) keys.push_back(key);
  return keys;
}

void RunRecords::removeKeys(const std::vector<std::string>& keys) {
  parallelFor(keys.size(), kRemovalsAtOnce, [&](size_t i) { workspace_.ledger.remove(keys[i]); });
}

void RunRecords::removeAll() {
  Group removal;
  removal.spawn([this] {
    std::vector<std::string> objects;
    workspace_.store.list(objectKey(""), [&](const Store::Entry& entry) { objects.push_back(entry.key); });
    workspace_.store.remove(objects);
  });
  // Keys are listed before runs, so none can belong to a run that is yet to open.
  std::vector<std::string> keys;
  for (const char* folder : {"shards/", "leads/", "deadlines/"}) {
    for (const auto& [key, value] : workspace_.ledger.list(folder)) keys.push_back(key);
  }
  const auto isOf = [](const std::string& run) {
    return [&run](const std::string& key) {
      return key.starts_with(shardFolder(run)) || key == leadKey(run) || key == deadlineKey(run);
    };
  };
  std::vector<Run> runs;
  // A damaged record may be that of any other run.
  if (!tolerate(Fault::kDamaged, [&] { runs = listRuns(workspace_); })) std::erase_if(keys, std::not_fn(isOf(run_)));
  for (const Run& run : runs) {
    if (run.live()) std::erase_if(keys, isOf(run.id));
  }
  removeKeys(keys);
  removal.wait();
}

StagePlan loadPlan(Workspace& workspace, const Run& run) {
  try {
    return RunRecords(workspace, run).getPlan(run.stage_object);
  } catch (const Error& error) {
    if (run.state != Run::kDecided || !isLoss(error)) throw;
    return {{.name = "ending",
             .stamp = run.stamp,
             .state = loadResult(workspace, run),
             .counters = run.counters,
             .last = true}};
  }
}

}  // namespace sheaf
