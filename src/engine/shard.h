#pragma once

#include "base/fading_peak.h"
#include "engine/crew.h"
#include "engine/link.h"

namespace sheaf {

// What the lead and the user want of a job's shard. Notify the crew's signal after a change.
struct ShardWishes {
  uint32_t thieves = 0;
  Race race = Race::kNone;
  bool stop = false;
};

// One job's turn on one shard: commits the crew's progress in checkpoints, and feeds thieves.
class Shard {
 public:
  enum class End : uint8_t { kDone, kStopped, kLost };

  struct Options {
    std::string job;
    Duration checkpoint_interval;
    // Called once a checkpoint is acknowledged.
    std::function<void(const ShardState&)> committed;
  };

  Shard(RunRecords& records, Crew& crew, Trouble& trouble, ShardWishes& wishes, Options options);

  // Unless it ends with kDone, the crew must abandon its work. Throws Error(kNotFound) if the
  // assignment's objects are gone.
  End run(const Assignment& assignment);
  // How long the slower checkpoints have lately taken.
  Duration commitTime() const { return commit_time_.value(); }
  Duration committingFor() const { return committing_since_ ? now() - *committing_since_ : 0s; }
  uint64_t uncommittedTasks() const { return tasks_committed_ ? crew_.tasksRun() - *tasks_committed_ : 0; }

 private:
  void begin(const Assignment& assignment);
  // Waits until a checkpoint is due, and returns the tasks that it is to give away.
  std::vector<Task> awaitCheckpoint();
  // If the last checkpoint holds most of the loot, returns it without those tasks, and leaves only them
  // in `loot`. Such a steal waits for no upload.
  std::optional<Checkpoint> cutFromCommitted(std::vector<Task>& loot);
  // Each is false if the shard now belongs to another job.
  bool commit(std::vector<Task> loot);
  // The checkpoint needs the uploads before `mark`.
  bool swapTo(Checkpoint checkpoint, std::vector<Task> loot, uint64_t mark);
  Stint::Sample sample() const;

  RunRecords& records_;
  Crew& crew_;
  Trouble& trouble_;
  ShardWishes& wishes_;
  Options options_;

  std::string stage_object_;
  Stage stage_;
  ShardState state_;
  History history_;
  Counters inherited_;
  Checkpoint committed_;
  FadingPeak commit_time_{kCommitHalfLife};
  std::optional<Instant> committing_since_;
  std::optional<uint64_t> tasks_committed_;  // during run()
  Instant commit_at_;
  Instant keep_until_;
  Group removals_;
  Litter litter_;
};

}  // namespace sheaf
