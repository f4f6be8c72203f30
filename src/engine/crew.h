#pragma once

#include <list>

#include "engine/lane.h"
#include "engine/litter.h"

namespace sheaf {

// A job's walkers. It holds the tasks and results of one shard at a time, and keeps every walker fed.
class Crew {
 public:
  Crew(Host& host, Store& store, Trouble& trouble, WalkerSetup setup, size_t walkers);

  // Ends only by a lasting error.
  void run();
  // Notified after every change to the tasks.
  Signal& changed() { return changed_; }
  Uploader& uploader() { return uploader_; }

  void begin(const Stage& stage, std::vector<Task> tasks, Results results);
  // Drops the shard, with all that is not yet committed.
  void abandon();
  void limit(const Limits& limits);
  // Whether a walker has asked for credit since the last call of takeCreditRequest().
  bool asksForCredit() const { return floor_.credit_asked; }
  CreditRequest takeCreditRequest();
  void grant(const Credit& credit);

  bool finished() const { return floor_.pool.empty() && busyWalkers() == 0; }
  size_t busyWalkers() const;
  // Over all shards: how many tasks have been run and reported, and how many have been run.
  uint64_t tasksReported() const { return floor_.tasks_reported; }
  uint64_t tasksRun() const;
  // About how many tasks are waiting.
  uint64_t spareTasks() const;
  std::vector<Task> tasks() const;
  const Results& results() const { return floor_.results; }
  const std::optional<Failure>& damage() const { return floor_.damage; }

  // Once it is set, and then whenever the pool is empty, walkers hand in half of their work.
  void setDemand(bool demand);
  bool hasLoot() const { return !floor_.pool.empty(); }
  // Waits a moment for more, then removes about the share of the work that is due to so many thieves.
  std::vector<Task> takeLoot(size_t thieves);
  void putBack(std::vector<Task> tasks);
  // Hands small segments to a walker to merge, so that checkpoints stay small. `durable` is the tables
  // as the last checkpoint has them: what has been added since may not be in the store yet.
  void mergeTiers(Tables durable, Litter& litter);
  // Waits for a report from every busy walker.
  void collectReports();

 private:
  void feed();
  void askAllToShare();
  void gatherShares();

  Uploader uploader_;
  Floor floor_;
  std::list<Lane> lanes_;
  bool demand_ = false;
  size_t pool_before_demand_ = 0;
  Signal changed_;
};

}  // namespace sheaf
