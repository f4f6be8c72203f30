#pragma once

#include <set>

#include "engine/fencer.h"
#include "engine/governor.h"
#include "engine/speculation.h"

namespace sheaf {

// Hands a new stage's shards to idle jobs while the lead is still committing it, and returns those that have found one.
// The jobs commit nothing before the stage's scheduler runs. `checkpoints` are the copies to send, by shard.
std::set<std::string> startEarly(Membership& jobs, const std::string& lead, const Stage& stage,
                                 const std::string& stage_object, const std::map<std::string, Bytes>& checkpoints);

// Gets one stage's shards done: decides which job works on which, and pairs idle jobs with busy ones.
class StageScheduler {
 public:
  // `fresh`: this lead has just committed the stage. Otherwise the shards are read from the ledger.
  StageScheduler(RunRecords& records, Membership& jobs, const Governor& governor, const std::string& lead,
                 const StagePlan& plan, std::string stage_object, bool fresh);

  // Before run(): copies of the shards' first checkpoints, by name, to go with their assignments, and the
  // shards that startEarly() has assigned.
  void enclose(std::map<std::string, Bytes> checkpoints, const std::set<std::string>& started);
  // Returns once every shard is done.
  void run();
  // After a member's message, or with null after one has left.
  void hear(const Member* member);
  void learn(const ShardState& state, bool fresh);
  // For background tasks, once they are awaited. Until then they are slow by design.
  void allowCopies() { allows_copies_ = true; }
  const ShardTracker& shards() const { return shards_; }
  // Adds the stage's name and counters.
  void announce(Notice notice);
  // All that the run has acknowledged.
  Counters counters() const;

 private:
  void schedule();
  void noteFence(const Fencer::Outcome& outcome);
  // Also tells the slots that have lost their shards to drop them.
  Holders findHolders();
  bool canCommit(const MemberSlot& slot) const;
  Assignment assignmentOf(const ShardTracker::Entry& shard) const;
  // Returns the wanted copies that do not run yet.
  std::map<std::string, uint64_t> dropCopiesBut(std::map<std::string, uint64_t> wanted);
  // Each takes the slots that it uses out of `idle`.
  void assignFreeShards(std::vector<MemberSlot*>& idle, Holders& holders);
  void startCopies(std::vector<MemberSlot*>& idle, const Holders& holders);
  // How many idle jobs may steal now.
  size_t allowedThieves(const Holders& holders) const;
  void arrangeSteals(size_t idle, const Holders& holders);

  Membership& jobs_;
  const Governor& governor_;
  const Stage& stage_;
  const Lane lane_ = stage_.background_tasks == BackgroundTasks::kSent ? Lane::kBackgroundTasks : Lane::kStage;
  const SlotIndex slot_ = lane_ == Lane::kStage ? kMainSlot : kBackgroundSlot;
  bool allows_copies_ = lane_ == Lane::kStage;
  std::string stage_object_;
  Bytes plan_;  // see Assignment
  ShardTracker shards_;
  Instant began_ = now();
  size_t first_shards_ = shards_.open().size() + shards_.finished().size();
  bool are_writes_dear_;
  Instant fence_after_;  // jobs have until then to say which shards they hold
  Speculation speculation_;
  bool dirty_ = false;
  Signal changed_;
  Fencer fencer_;
};

}  // namespace sheaf
