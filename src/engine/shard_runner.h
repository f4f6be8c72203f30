#pragma once

#include "base/fading_peak.h"
#include "engine/link.h"
#include "engine/walker_pool.h"

namespace sheaf {

// What the lead and the user want of a job's shard. Notify the pool's signal after a change.
struct ShardOrder {
  uint32_t thieves = 0;
  uint64_t quota = 0;
  bool is_early = false;
  size_t jobs = 0;  // of the run
  bool stop = false;
};

// One job's turn on one shard: commits the pool's progress in checkpoints, and feeds thieves.
class ShardRunner {
 public:
  enum class End : uint8_t { kDone, kStopped, kLost };

  struct Options {
    std::string job;
    Duration checkpoint_interval;
    ChartedCounters charted;
    // Called once a checkpoint is acknowledged.
    std::function<void(const ShardState&)> committed;
  };

  ShardRunner(RunRecords& records, WalkerPool& pool, Reachability& reachability, ShardOrder& order, Options options);

  // Before run(). It does not wait.
  void accept(const Assignment& assignment);
  // Unless it ends with kDone, the pool must abandon its work. Throws Error(kNotFound) if the
  // assignment's objects are gone.
  End run(const Assignment& assignment);
  // How long the slower checkpoints have lately taken.
  Duration commitDuration() const { return commit_duration_.value(); }
  uint64_t generation() const { return state_.record.generation; }
  // Whether another job holds the shard, and this one has not committed on it yet.
  bool speculative() const { return speculative_; }
  bool metQuota() const { return met_quota_; }
  ObsoleteSegments& obsolete() { return obsolete_; }

 private:
  struct Kept : Checkpoint {
    bool is_thinned = false;  // it has only the merges, whose inputs must be spared
  };

  static Kept keep(const std::vector<const Task*>& tasks, Results results, History history);
  // From when the order has a quota.
  struct Trial {
    Instant began;
    uint64_t tasks_before = 0;
    std::optional<Instant> commit_at;  // once the quota is met
  };

  void begin(const Assignment& assignment);
  // Waits until a checkpoint is due, and returns the tasks that it is to give away.
  std::vector<Task> awaitCheckpoint();
  Instant intervalEnd() const;
  // A checkpoint ends the bundles, so it waits a little for one that will soon be large.
  Instant checkpointTime() const;
  // During a trial: when this side may commit, if it has met its quota or finished.
  std::optional<Instant> commitTime();
  // If the last checkpoint holds most of the stolen, returns it without those tasks, and leaves only them
  // in `stolen`. Such a steal waits for no upload.
  std::optional<Checkpoint> cutFromCommitted(std::vector<Task>& stolen);
  // Each is false if the shard now belongs to another job, or the store has dropped an upload.
  bool commit(std::vector<Task> stolen);
  // The checkpoint needs the uploads before `mark`.
  bool swapTo(const std::vector<const Task*>& tasks, const Results& results, const History& history,
              std::vector<Task> stolen, uint64_t mark);
  WorkPeriod::Sample sample() const;

  RunRecords& records_;
  WalkerPool& pool_;
  Reachability& reachability_;
  ShardOrder& order_;
  Options options_;

  std::string stage_object_;
  Stage stage_;
  ShardState state_;
  History history_;
  Counters inherited_;
  Kept committed_;
  size_t committed_bytes_ = 0;  // once this turn has stored it
  FadingPeak commit_duration_{kCommitHalfLife};
  Duration last_commit_took_{};
  bool speculative_ = false;
  bool met_quota_ = false;
  bool has_committed_ = false;  // in this turn
  std::optional<Trial> trial_;
  Instant interval_began_;  // the beginning of time if a checkpoint is due at once
  Instant keep_until_;
  ObsoleteSegments obsolete_;
};

}  // namespace sheaf
