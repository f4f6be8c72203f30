#include "sim/monitor.h"

#include "table/buffered_sink.h"
#include "table/lists.h"

namespace sheaf::sim {

Monitor::Monitor(Cluster& cluster) : cluster_(cluster), world_(cluster.world) {
  cluster.ledger.watchers.emplace_back([this](const std::string& key, Node sender) {
    if (!is_watching) return;
    try {
      if (key.starts_with("runs/") && key != kBarrierKey) watchRun(key);
      if (key.starts_with("shards/") && key.find("/point") == std::string::npos) watchShard(key);
      if (key.starts_with("leads/")) watchLead(key, sender);
    } catch (const Error& error) {
      world_.complain(fmt::format("the commit of {} is unsound: {}", key, error.what()));
    }
  });
  if (world_.plant == Plant::kPhaseEndsEarly)
    cluster.ledger.distort = [this](auto& listing) { hideSpawnedShards(listing); };
}

void Monitor::watchRun(const std::string& key) {
  const Run run = readRecord<Run>(cluster_.records, key).record;
  if (run.id.empty()) return;  // see noteRunName()
  const Run before = std::exchange(runs_[run.id], run);
  world_.trace("run {} is at stage {} ({}), state {}", run.id, run.stamp,
               run.live() ? loadStage(cluster_.records, run).name : "", static_cast<int>(run.state));
  if (run.stamp < before.stamp || run.state < before.state || !before.live())
    world_.complain("a run has gone backwards");
}

void Monitor::watchShard(const std::string& key) {
  const ShardRecord record = readRecord<ShardRecord>(cluster_.records, key).record;
  const size_t start = key.find('/') + 1;
  const Run& run = runs_.at(key.substr(start, key.rfind('/') - start));
  RunRecords records(cluster_.records, run);
  const auto isOf = [&](uint64_t stamp) { return key.starts_with(records.shardKey(stamp, "")); };
  const bool current =
      run.state == Run::kOpen && (isOf(run.stamp) || (!run.background_tasks_object.empty() &&
                                                      isOf(records.getPlan(run.background_tasks_object).stage.stamp)));
  world_.trace("{} {} {}: generation {}, {} tasks, {} spawned, checkpoint {}{}", record.writer,
               record.fenced ? "fences" : "commits", key, record.generation, record.tasks, record.spawned.size(),
               record.checkpoint, current ? "" : " (stale)");
  if (run.live() && key >= records.shardKey(run.stamp + 1, ""))
    world_.complain("a shard was committed before its stage");
  if (!current) return;
  committed(records.get<Checkpoint>(record.checkpoint));
  if (record.tasks == 0 && world_.plant == Plant::kListLosesSegment) shortenList(run.id, record.checkpoint);
  for (const std::string& shard : record.spawned) {
    if (spawned_.insert(shard).second && world_.plant == Plant::kStealDropsTask) dropTask(run.id, shard);
  }
}

void Monitor::watchLead(const std::string& key, Node sender) {
  world_.trace("lead on machine {}", sender);
  const Time time = readRecord<LeadRecord>(cluster_.records, key).record.time;
  if (cluster_.driven) return;
  if (time < std::exchange(times_[key], time)) world_.complain("the run's clock has gone backwards");
  if (time > runs_.at(key.substr(key.find('/') + 1)).started) ++world_.seen["time without a driver"];
}

void Monitor::dropTask(const std::string& run, const std::string& shard) {
  RunRecords records(cluster_.records, runs_.at(run));
  auto checkpoint = records.get<Checkpoint>(shard);
  checkpoint.tasks.pop_back();
  records.preparePut(shard, checkpoint)();
}

// The list is sound in itself, so only its rows are missed.
void Monitor::shortenList(const std::string& run, const std::string& name) {
  RunRecords records(cluster_.records, runs_.at(run));
  auto checkpoint = records.get<Checkpoint>(name);
  BufferedSink sink(run);
  for (auto& [id, table] : checkpoint.results.tables) {
    const auto list = std::ranges::find_if(table, [](const Segment& entry) { return entry.listed > 1; });
    if (list == table.end()) continue;
    Table segments = readList(cluster_.records.store, cluster_.records.sealer, *list);
    segments.pop_back();
    *list = writeList(segments, list->layer, cluster_.records.sealer, sink);
  }
  sink.storeIn(cluster_.records.store);
  records.preparePut(name, checkpoint)();
}

// A new lead then sees only the shards that the stage began with.
void Monitor::hideSpawnedShards(std::map<std::string, Ledger::Value>& listing) {
  std::erase_if(listing,
                [this](const auto& pair) { return spawned_.contains(pair.first.substr(pair.first.rfind('-') + 1)); });
  for (auto& [key, value] : listing) {
    if (!key.starts_with("shards/")) continue;
    ShardRecord record = openRecord<ShardRecord>(cluster_.records, key, value).record;
    record.spawned.clear();
    value.bytes = cluster_.records.sealer.seal(key, encode(record));
  }
}

}  // namespace sheaf::sim
