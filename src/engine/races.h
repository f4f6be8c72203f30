#pragma once

#include "engine/board.h"
#include "engine/roster.h"

namespace sheaf {

// The member that works on each shard.
using Holders = std::map<std::string_view, Member*>;

// What a job has begun, or has yet to upload, cannot be stolen. So where a job keeps others waiting, an
// idle one starts on the same shard as its rival. Nobody is fenced: the first to commit has the shard.
// A race begins with a heat, in which neither commits anything but the shard's end. A rival that is far faster
// and has overtaken the holder then commits first. A holder that is merely at long work keeps its head start.
class Races {
 public:
  Races(const Roster& roster, ShardBoard& board) : roster_(roster), board_(board) {}

  // Ends the races whose shard has had a commit, and calls the losers off.
  void settle();
  // Notes how long each holder keeps idle jobs waiting.
  void watch(const Holders& holders);
  // The shard that this idle member should race for, if any. It then counts as the rival.
  const ShardBoard::Entry* enter(Member& idle);
  // Tells each member how its race stands.
  void referee();
  // Frees one rival for other work.
  void callOneOff();
  void endStage();

 private:
  struct Watch {
    std::string holder;
    Instant last_asked;
    Duration waited{};  // by idle jobs, for its work
    std::string rival;
    uint64_t generation = 0;  // that the rival started from
    uint64_t head_start = 0;  // the holder's, in tasks
    Instant heat_ends;
    Instant hold_ends;  // at the latest: the rival may never start, or never get its commit through
    bool kept_up = false;
    bool overtaken = false;
  };

  Member* find(const std::string& job, const std::string& shard) const;
  const ShardRecord& recordOf(const std::string& shard) const;
  // Whether it waits for a store that keeps half of the others waiting too.
  bool isExcused(const Member& loser) const;
  void end(const std::string& shard, const Watch& race, bool rival_won);
  static void compare(Watch& race, Member& holder, const Member& rival);

  const Roster& roster_;
  ShardBoard& board_;
  std::map<std::string, Watch> watches_;  // by shard
  Instant watched_at_ = now();
};

}  // namespace sheaf
