#pragma once

#include <algorithm>
#include <list>

#include "engine/cache/fetch_ahead.h"
#include "engine/obsolete_segments.h"
#include "engine/walker_connection.h"

namespace sheaf {

// A job's walkers. It holds the tasks and results of one shard at a time, and keeps every walker fed.
class WalkerPool {
 public:
  WalkerPool(const PoolSetup& setup, size_t walkers);

  // Ends only by a lasting error.
  void run();
  // Notified after every change to the tasks.
  Signal& changed() { return changed_; }
  Uploader& uploader() { return uploader_; }

  void begin(const Stage& stage, std::vector<Task> tasks, Results results);
  // Drops the shard, with all that is not yet committed.
  void abandon();

  bool finished() const { return state_.unassigned.empty() && busyWalkers() == 0; }
  size_t busyWalkers() const;
  bool hasReadyWalker() const { return std::ranges::any_of(walkers_, &WalkerConnection::ready); }
  // Over all shards.
  uint64_t tasksRun() const { return state_.tasks_run; }
  // About how many tasks are waiting.
  uint64_t spareTasks() const;
  uint64_t runningTasks() const;
  std::vector<const Task*> tasks() const;  // until the caller waits
  // Before results() goes into a checkpoint. It does not wait.
  void sealResults(ObsoleteSegments& obsolete);
  const Results& results() const { return state_.results; }
  const std::optional<Failure>& damage() const { return state_.damage; }

  // Once it is set, and then whenever no task is unassigned, walkers hand in half of their work.
  void setDemand(bool demand);
  bool hasSpareTasks() const { return !state_.unassigned.empty(); }
  // Waits a moment for more, then removes about the share of the work that is due to so many thieves.
  std::vector<Task> takeStolen(size_t thieves);
  void putBack(std::vector<Task> tasks);
  // Hands small segments to a walker to merge, so that checkpoints stay small. `durable` is the tables
  // as the last checkpoint has them: what has been added since may not be in the store yet.
  void mergeTiers(Tables durable, ObsoleteSegments& obsolete);
  // Waits for a report from every busy walker.
  void collectReports();

 private:
  void feed();
  void askAllToShare();
  // Until the deadline, in a run that stores contents.
  std::optional<Duration> timeLeft() const;
  void renewIntake();
  void dropIfTooLate();
  void gatherShares();

  Uploader uploader_;
  PoolState state_;
  FetchAhead ahead_;
  std::list<WalkerConnection> walkers_;
  bool may_have_read_ = false;  // the shard has been at work before the wind-down
  std::optional<Instant> closing_since_;
  bool demand_ = false;
  size_t unassigned_before_demand_ = 0;
  Signal changed_;
};

inline std::vector<const Task*> pointersTo(const std::vector<Task>& tasks) {
  std::vector<const Task*> pointers;
  pointers.reserve(tasks.size());
  for (const Task& task : tasks) pointers.push_back(&task);
  return pointers;
}

}  // namespace sheaf
