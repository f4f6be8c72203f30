#pragma once

#include <set>

#include "engine/races.h"

namespace sheaf {

// Gets a stage's shards done: assigns them, pairs idle jobs with busy ones, and fences the shards
// of jobs that have gone.
class Dispatcher {
 public:
  Dispatcher(RunRecords& records, Listener& listener, Sealer& link_sealer, const std::string& run, std::string job);

  Roster& roster() { return roster_; }
  void limit(const Limits& limits);
  // How many jobs could take a shard.
  size_t hands() const;
  // Whether this job is slow, and another is not: all would wait for it at every steal, and between stages. Being far
  // slower to reach the ledger than all others counts like a lost race.
  bool shouldResign(Duration ledger_round_trip);
  void announceProgress() { announce({}); }

  // Returns once every shard is done. `fresh`: this lead has just committed the stage.
  const ShardBoard& runStage(const StagePlan& plan, const std::string& stage_object, bool fresh);

 private:
  using OpenShard = std::pair<const std::string, ShardBoard::Entry>;

  void hear(Member* member);
  void learn(const ShardState& state, bool fresh);
  Holders findHolders();
  void fence(const std::string& id);
  // The quickest first.
  std::vector<Member*> idleMembers() const;
  void assign(Holders& holders);
  void placeOrphans(Holders& holders);
  void arrangeRaces();
  void send(Member& member, const ShardState& shard, Stint::Origin origin, Member::Standing standing);
  void place(OpenShard& shard, Member& member, Holders& holders);
  void arrangeSteals(const Holders& holders);
  void shareLimits();
  bool available(const Member& member) const;
  void announce(Notice notice);

  RunRecords& records_;
  std::string job_;
  Roster roster_;
  Limits limits_;
  Mint mint_;
  bool stop_all_ = false;

  std::string phase_;
  std::string stage_object_;
  Counters earlier_;
  ShardBoard board_;
  Races races_{roster_, board_};
  std::set<std::string> fencing_;
  std::optional<Instant> orphaned_at_;
  bool any_healthy_ = false;
  bool any_rested_ = false;
  bool dirty_ = false;
  Signal changed_;
};

}  // namespace sheaf
