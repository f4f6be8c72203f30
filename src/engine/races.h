#pragma once

#include "engine/board.h"
#include "engine/roster.h"

namespace sheaf {

// The member that works on each shard.
using Holders = std::map<std::string_view, Member*>;

// What a job has begun, or has yet to upload, cannot be stolen. So where a job keeps others waiting, an
// idle one starts on the same shard as its rival. Nobody is fenced: the first to commit has the shard, and
// a holder that is merely at long work wins by its head start.
class Races {
 public:
  Races(const Roster& roster, ShardBoard& board) : roster_(roster), board_(board) {}

  // Ends the races whose shard has had a commit, and calls the losers off.
  void settle();
  // Notes which holders have been asked for work, and have given none, or too little to keep a thief busy.
  void watch(const Holders& holders);
  // The shard that this idle member should race for, if any. It then counts as the rival.
  const ShardBoard::Entry* enter(Member& idle);
  // Frees one rival for other work.
  void callOneOff();
  void endStage();

 private:
  struct Watch {
    std::string holder;
    uint64_t generation = 0;
    Instant asked_at;
    Instant last_asked;
    std::string rival;
  };

  Member* find(const std::string& job, const std::string& shard) const;
  const ShardRecord& recordOf(const std::string& shard) const;
  void end(const std::string& shard, const Watch& race, bool rival_won);

  const Roster& roster_;
  ShardBoard& board_;
  std::map<std::string, Watch> watches_;  // by shard
};

}  // namespace sheaf
