#pragma once

#include <set>

#include "engine/shard_tracker.h"

namespace sheaf {

// Takes shards from jobs that have gone, by swapping their keys. After that the old holder can commit nothing.
class Fencer {
 public:
  struct Outcome {
    ShardState before;                 // as its last holder left it
    std::optional<ShardState> fenced;  // none if it turned out to be done
  };

  // `settled` is called once for each shard. `job` is the lead's name.
  Fencer(RunRecords& records, std::string job, std::function<void(const Outcome&)> settled);

  // Does not wait. It does nothing if this shard, or too many, are being fenced: ask again later.
  void start(uint64_t stamp, const std::string& shard);
  bool isFencing(const std::string& shard) const { return fencing_.contains(shard); }
  // Throws the first error.
  void awaitFailure();

 private:
  Outcome fence(uint64_t stamp, const std::string& shard);

  RunRecords& records_;
  std::string job_;
  std::function<void(const Outcome&)> settled_;
  std::set<std::string> fencing_;
  std::exception_ptr failure_;
  Signal failed_;
  Group fences_;
};

}  // namespace sheaf
