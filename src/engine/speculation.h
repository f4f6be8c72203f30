#pragma once

#include "engine/membership.h"

namespace sheaf {

// What a job has begun, or has yet to upload, cannot be stolen. So a shard that keeps idle jobs waiting is also
// started on one of them, from its last checkpoint. Nobody is fenced: the first to commit has the shard.
//
// A slow holder would win by committing next to nothing, so both get a quota of tasks to run first. The copy then waits
// a little longer, and so wins only if it is clearly faster (ShardRunner::commitTime). A holder that loses backs off.
class Speculation {
 public:
  // Notes how long each holder keeps idle jobs waiting, ends trials, and sets the holders' quotas. New trials begin
  // only for the `idle` slots.
  void update(const Holders& holders, size_t jobs, const std::vector<MemberSlot*>& idle);
  // The shards that should have a copy now, with their quotas.
  std::map<std::string, uint64_t> trials() const;
  // Whether the copy of one of those may run on the holder's own machine, which is likely to be as slow.
  bool mayCopyAtHome(const std::string& shard) const { return watches_.at(shard).waited > kSpeculationPatienceAtHome; }

 private:
  struct Trial {
    uint64_t quota = 0;
    uint64_t generation = 0;
    Instant deadline;
    uint64_t tasks = 0;  // that the holder had then
  };
  struct Watch {
    std::string holder;
    Instant since;
    uint64_t holder_tasks = 0;  // by then
    Duration patience = kSpeculationPatience;
    Duration waited{};  // by idle jobs, for its work
    Instant last_asked;
    std::optional<Trial> trial;
  };

  static void begin(Watch& watch, const SlotStatus& holder);
  static void endIfDecided(Watch& watch, const SlotStatus& holder);

  std::map<std::string, Watch> watches_;  // by shard
  Instant updated_at_ = now();
};

}  // namespace sheaf
