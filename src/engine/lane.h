#pragma once

#include "engine/stage_scheduler.h"

namespace sheaf {

// The lead's hold on one lane: the scheduler of the stage that runs there, and the commits that it has heard of.
class LaneKeeper {
 public:
  // The arguments must outlive it.
  LaneKeeper(Lane lane, RunRecords& records, Membership& jobs, const Governor& governor, const std::string& lead)
      : lane_(lane), records_(records), jobs_(jobs), governor_(governor), lead_(lead) {}

  // Before run(): the shards' first checkpoints, of which the small ones go with their assignments.
  void enclose(const std::vector<std::string>& shards, const std::vector<Checkpoint>& checkpoints);
  // After that, and before the stage is committed. Another enclose() calls it off.
  void startEarly(const Stage& stage, const std::string& stage_object);
  // Returns once the plan's shards are done. `begun` is called as soon as there is a scheduler.
  void run(const StagePlan& plan, const std::string& stage_object, bool fresh, const std::function<void()>& begun);
  // During run().
  StageScheduler* scheduler() const { return scheduler_; }
  // After a member's message, or with null after one has left.
  void hear(const Member* member);
  // The shards that run() has finished.
  std::vector<ShardState> finished() const;
  // Once the run is committed without that stage.
  void forgetShards() { last_shards_.reset(); }

  // What a resume point must include before anything that those commits have replaced may be removed.
  std::optional<ShardTracker> heard() const;
  bool hasWeighedAll() const { return early_commits_.empty(); }
  void forgetEarlyCommits() { early_commits_.clear(); }

 private:
  Lane lane_;
  RunRecords& records_;
  Membership& jobs_;
  const Governor& governor_;
  const std::string& lead_;
  StageScheduler* scheduler_ = nullptr;
  std::map<std::string, Bytes> enclosed_;
  std::set<std::string> started_;
  std::optional<ShardTracker> last_shards_;
  // Heard of while there was no scheduler. The ledger may have lost them, and their jobs must then remove nothing.
  std::vector<ShardState> early_commits_;
};

}  // namespace sheaf
