#pragma once

#include "engine/records.h"
#include "sim/cluster.h"

namespace sheaf::sim {

// Reads every commit as it lands in the ledger, and plants the bugs that need to understand one.
class Monitor {
 public:
  explicit Monitor(Cluster& cluster);

  // Called with each checkpoint that is committed for the stage that its run is in, or for its background tasks.
  std::function<void(const Checkpoint&)> committed = [](const Checkpoint&) {};
  // Once the ledger has gone back, commits may too.
  bool is_watching = true;

 private:
  void watchRun(const std::string& key);
  void watchShard(const std::string& key);
  void watchLead(const std::string& key, Node sender);
  void dropTask(const std::string& run, const std::string& shard);
  void shortenList(const std::string& run, const std::string& name);
  void hideSpawnedShards(std::map<std::string, Ledger::Value>& listing);

  Cluster& cluster_;
  World& world_;
  std::map<std::string, Run> runs_;  // by id
  std::set<std::string> spawned_;
  std::map<std::string, Time> times_;  // by the key of each run's lead
};

}  // namespace sheaf::sim
