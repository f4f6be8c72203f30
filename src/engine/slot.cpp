#include "engine/slot.h"

namespace sheaf {

Slot::Slot(const Job& job, size_t walkers)
    : job_(job), pool_(job.pool, walkers), runner_(job.records, pool_, job.pool.reachability, order_, job.runner) {}

SlotStatus Slot::status() const {
  if (!assignment_) return {.ticket = ticket_};
  return {ticket_,
          assignment_->shard.id,
          runner_.generation(),
          runner_.speculative(),
          runner_.metQuota(),
          pool_.spareTasks(),
          pool_.runningTasks(),
          pool_.tasksRun()};
}

void Slot::obey(SlotOrder order) {
  if (order.assignment) {
    ticket_ = order.assignment->ticket;
    if (!assignment_ && !order_.stop) {
      assignment_ = std::move(order.assignment);
      runner_.accept(*assignment_);
      dropped_ = false;
    }
    job_.changed();
  }
  if (assignment_ && order.drop == assignment_->shard.id) dropped_ = true;
  order_.thieves = order.thieves;
  if (!dropped_) std::tie(order_.quota, order_.is_early) = std::pair(order.quota, order.is_early);
  pool_.changed().notifyAll();
}

void Slot::stop() {
  order_.stop = true;
  pool_.changed().notifyAll();
}

// Its uploads may be what keeps the job from reaching a lead.
void Slot::watchShard() {
  obey({.drop = runner_.speculative() || order_.is_early ? status().shard : ""});
  while (true) {
    sleepFor(kRetryPause);
    if (!assignment_) continue;
    tolerate(Fault::kUnavailable, [this] {
      const ShardState assigned = assignment_->shard;
      const ShardState latest = job_.records.readShard(assigned.stamp, assigned.id);
      if (latest.version != assigned.version && latest.record.writer != job_.runner.job) obey({.drop = assigned.id});
    });
  }
}

bool Slot::runShard() {
  pool_.changed().await([this] { return assignment_ || order_.stop; });
  if (!assignment_) return false;
  ShardRunner::End end = ShardRunner::End::kLost;
  race({[&] { end = runUnlessStale(*assignment_); }, [this] { pool_.changed().await([this] { return dropped_; }); }});
  if (end == ShardRunner::End::kStopped) return false;
  if (end == ShardRunner::End::kLost) {
    if (order_.quota > 0 && !runner_.speculative()) job_.outrun();
    pool_.abandon();
    job_.pool.reachability.noteLostProbe();
  }
  assignment_.reset();
  job_.changed();
  return true;
}

ShardRunner::End Slot::runUnlessStale(const Assignment& assignment) {
  Reachability& reachability = job_.pool.reachability;
  for (const Instant given_up = now() + kMissingPatience;; sleepFor(kRetryPause)) {
    try {
      return runner_.run(assignment);
    } catch (const Error& error) {
      if (error.fault() != Fault::kNotFound && error.fault() != Fault::kDamaged) throw;
      const ShardState& shard = assignment.shard;
      const auto version = reachability.insist([&] { return job_.records.readShard(shard.stamp, shard.id).version; });
      // A stage's inputs go when it ends.
      if (!reachability.insist([&] { return job_.records.isAt(assignment.stage_object); }))
        return ShardRunner::End::kLost;
      if (error.fault() == Fault::kDamaged) throw;
      // The assignment was stale, unless the ledger still points at the missing object.
      if (version != shard.version) return ShardRunner::End::kLost;
      if (now() >= given_up) {
        fail(Fault::kDamaged, "{}; repeat the command. If that ends the same way, give the run up with 'sheaf abort'",
             error.what());
      }
      reachability.noteFailure(error.what());
    }
  }
}

}  // namespace sheaf
